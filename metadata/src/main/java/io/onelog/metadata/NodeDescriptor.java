package io.onelog.metadata;

import io.onelog.core.HostPort;
import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The configured properties of a node, which it announces when it registers.
 *
 * @param rack the failure domain for replica placement; empty if none is configured
 * @param clusterAddress the advertised address for node-to-node traffic
 * @param heapBytes the maximum heap of its process, or {@link #UNKNOWN_HEAP_BYTES}
 * @param maxRecordBytes the largest record that it can store and replicate, or 0 if that is unknown
 *     or it has no storage role
 * @param kafkaSitePorts by site, the port on the host of {@code kafkaAddress} for that site's
 *     clients. It is announced by {@link Command.SetKafkaSitePorts}, and not at the registration.
 */
public record NodeDescriptor(
    int id,
    List<NodeRole> roles,
    String rack,
    HostPort clusterAddress,
    @Nullable HostPort kafkaAddress,
    @Nullable HostPort mqttAddress,
    @Nullable HostPort httpAddress,
    @AddedIn(formatVersion = 4) long heapBytes,
    @AddedIn(formatVersion = 5) int maxRecordBytes,
    NodeBuild build,
    @Since(ClusterVersion.V3) Map<String, Integer> kafkaSitePorts) {
  /** For a node that last registered with version 0.1.0. It limits nothing. */
  public static final long UNKNOWN_HEAP_BYTES = 0;

  public NodeDescriptor {
    roles = roles.stream().distinct().sorted().toList();
    kafkaSitePorts = Collections.unmodifiableMap(new TreeMap<>(kafkaSitePorts));
  }

  /** Creates the descriptor of a node whose limits are unknown. */
  public NodeDescriptor(
      int id,
      List<NodeRole> roles,
      String rack,
      HostPort clusterAddress,
      @Nullable HostPort kafkaAddress,
      @Nullable HostPort mqttAddress,
      @Nullable HostPort httpAddress) {
    this(
        id,
        roles,
        rack,
        clusterAddress,
        kafkaAddress,
        mqttAddress,
        httpAddress,
        UNKNOWN_HEAP_BYTES,
        0,
        NodeBuild.UNKNOWN,
        Map.of());
  }

  public NodeDescriptor withHeapBytes(long bytes) {
    return new NodeDescriptor(
        id,
        roles,
        rack,
        clusterAddress,
        kafkaAddress,
        mqttAddress,
        httpAddress,
        bytes,
        maxRecordBytes,
        build,
        kafkaSitePorts);
  }

  public NodeDescriptor withMaxRecordBytes(int bytes) {
    return new NodeDescriptor(
        id,
        roles,
        rack,
        clusterAddress,
        kafkaAddress,
        mqttAddress,
        httpAddress,
        heapBytes,
        bytes,
        build,
        kafkaSitePorts);
  }

  public NodeDescriptor withBuild(NodeBuild newBuild) {
    return new NodeDescriptor(
        id,
        roles,
        rack,
        clusterAddress,
        kafkaAddress,
        mqttAddress,
        httpAddress,
        heapBytes,
        maxRecordBytes,
        newBuild,
        kafkaSitePorts);
  }

  public NodeDescriptor withKafkaSitePorts(Map<String, Integer> ports) {
    return new NodeDescriptor(
        id,
        roles,
        rack,
        clusterAddress,
        kafkaAddress,
        mqttAddress,
        httpAddress,
        heapBytes,
        maxRecordBytes,
        build,
        ports);
  }

  public boolean hasRole(NodeRole role) {
    return roles.contains(role);
  }

  /** Returns whether the node has no role that needs a data directory. */
  public boolean isGatewayOnly() {
    return !hasRole(NodeRole.STORAGE) && !hasRole(NodeRole.CONTROLLER);
  }

  /** Returns whether both nodes name the same rack. A node without a rack shares none. */
  public boolean sharesRack(NodeDescriptor other) {
    return !rack.isEmpty() && rack.equals(other.rack);
  }
}
