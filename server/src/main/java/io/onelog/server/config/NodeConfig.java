package io.onelog.server.config;

import io.onelog.core.HostPort;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.security.SecurityConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The validated configuration of one node.
 *
 * @param dataDirectory null on a gateway-only node that has none configured
 * @param voters the cluster addresses of the voters with which the cluster forms, by node id
 * @param kafkaSitePorts by site, a further port on the hosts of {@code kafka}
 * @param gatewayThreadCount the number of gateway instances, each with its own loop
 * @param kafkaThreadCount the number of loops that serve Kafka connections
 */
public record NodeConfig(
    int nodeId,
    List<NodeRole> roles,
    String rack,
    @Nullable Path dataDirectory,
    @Nullable Path pidFile,
    LogConfig log,
    Map<Integer, HostPort> voters,
    ListenerAddress cluster,
    ListenerAddress mqtt,
    ListenerAddress kafka,
    Map<String, Integer> kafkaSitePorts,
    ListenerAddress http,
    int gatewayThreadCount,
    int kafkaThreadCount,
    SecurityConfig security,
    TlsConfig tls,
    ObjectStoreConfig objectStore,
    ListenerLimits limits,
    ResourceBudget budget,
    ModuleConfigs modules) {

  public boolean hasRole(NodeRole role) {
    return roles.contains(role);
  }

  /** Returns whether other nodes accept from this one only what a gateway needs to send. */
  public boolean hasGatewayPrivilege() {
    return tls.cluster() != null && !hasRole(NodeRole.STORAGE) && !hasRole(NodeRole.CONTROLLER);
  }

  /** Returns the bind addresses of the Kafka listener and of its site ports. */
  public List<HostPort> listKafkaBindAddresses() {
    return Stream.concat(Stream.of(kafka.bind().port()), kafkaSitePorts.values().stream())
        .map(port -> new HostPort(kafka.bind().host(), port))
        .toList();
  }

  /** Returns what this node registers with the controller, whose client adds the build. */
  public NodeDescriptor toDescriptor() {
    return new NodeDescriptor(
        nodeId,
        roles,
        rack,
        cluster.advertised(),
        hasRole(NodeRole.STORAGE) ? kafka.advertised() : null,
        hasRole(NodeRole.GATEWAY) ? mqtt.advertised() : null,
        http.advertised(),
        budget.resources().heapBytes(),
        hasRole(NodeRole.STORAGE) ? modules.computeStorableRecordBytes() : 0,
        NodeBuild.UNKNOWN,
        Map.of());
  }
}
