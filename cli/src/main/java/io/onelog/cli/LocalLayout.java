package io.onelog.cli;

import static io.onelog.core.Ranges.checkRange;

import io.onelog.core.HostPort;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.server.config.ConfigException;
import io.onelog.server.config.NodeConfigReader;
import io.onelog.tiering.store.StoreLocation;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files, ports and roles of a cluster on loopback. The first {@code nodeCount} nodes are
 * combined nodes, and the rest are gateways. Nodes are assigned in turn to the {@code siteCount}
 * sites a, b, c and so on.
 */
record LocalLayout(
    Path directory,
    int nodeCount,
    int gatewayCount,
    int siteCount,
    int shardCount,
    int portOffset,
    boolean isSecure,
    @Nullable String objectStoreUrl) {
  private static final int VOTER_COUNT = 3;
  private static final int MAX_SITES = 26;
  private static final int MAX_PORT = 65_535;

  /** More nodes would make the HTTP ports run into the Kafka ports. */
  private static final int MAX_TOTAL_NODES = 1000;

  /**
   * One entry of {@code cluster.json}. A gateway has no Kafka address, and {@code site} is null
   * without sites.
   */
  record Node(
      int id,
      List<NodeRole> roles,
      @Nullable String site,
      String mqtt,
      @Nullable String kafka,
      Map<String, String> kafkaSites,
      String http,
      String config,
      String dataDir,
      String pidFile) {}

  /** The contents of {@code cluster.json}. {@code security} is null without TLS. */
  record ClusterFile(List<Node> nodes, @Nullable LocalSecurity security) {}

  LocalLayout {
    directory = directory.toAbsolutePath().normalize();
    checkObjectStoreUrl(objectStoreUrl);
    try {
      checkRange("--nodes", nodeCount, ShardInfo.MIN_ISR_SIZE, MAX_TOTAL_NODES);
      checkRange("--gateways", gatewayCount, 0, MAX_TOTAL_NODES - nodeCount);
      checkRange("--sites", siteCount, 0, Math.min(nodeCount, MAX_SITES));
      checkRange("--shards", shardCount, 1, ClusterSettings.MAX_SHARDS_PER_STREAM);
      checkRange(
          "--port-offset",
          portOffset,
          1 - NodeConfigReader.DEFAULT_MQTT_PORT,
          MAX_PORT
              - NodeConfigReader.DEFAULT_KAFKA_PORT
              - nodeCount * (siteCount + 1)
              - gatewayCount);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the directory that serves as the object store, or null. */
  @Nullable Path getObjectDirectory() {
    return objectStoreUrl == null
        ? null
        : new StoreLocation(StoreLocation.parseUrl(objectStoreUrl), null, null).getDirectory();
  }

  private static void checkObjectStoreUrl(@Nullable String url) {
    try {
      if (url != null) {
        StoreLocation.parseUrl(url);
      }
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--object-store: " + e.getMessage() + ", got '" + url + "'", e);
    }
  }

  Path getClusterFile() {
    return directory.resolve("cluster.json");
  }

  @Nullable LocalSecurity getSecurity() {
    return isSecure ? LocalSecurity.describeFiles(directory) : null;
  }

  Path getLogFile(int nodeId) {
    return getNodePath(nodeId, ".log");
  }

  List<Node> listNodes() {
    return IntStream.range(0, nodeCount + gatewayCount).mapToObj(this::describeNode).toList();
  }

  /** Returns the node's TOML. Its paths are relative to {@link #directory}. */
  String formatConfig(Node node) {
    return """
        # Written by `onelog local` each time it starts.
        node_id = %1$d
        roles = [%2$s]
        data_dir = "node-%1$d"
        pid_file = "node-%1$d.pid"%10$s

        [cluster]
        listen = "%3$s"
        controllers = [%4$s]
        initial_storage_nodes = %5$d
        shards = %6$d

        [mqtt]
        listen = "%7$s"

        [kafka]
        listen = "%8$s"%11$s

        [http]
        listen = "%9$s"
        """
            .formatted(
                node.id(),
                formatStrings(
                    node.roles().stream().map(role -> role.name().toLowerCase(Locale.ROOT))),
                formatAddress(NodeConfigReader.DEFAULT_CLUSTER_PORT, node.id()),
                formatStrings(
                    IntStream.range(0, Math.min(nodeCount, VOTER_COUNT))
                        .mapToObj(
                            id ->
                                id
                                    + "@"
                                    + formatAddress(NodeConfigReader.DEFAULT_CLUSTER_PORT, id))),
                nodeCount,
                shardCount,
                node.mqtt(),
                formatAddress(NodeConfigReader.DEFAULT_KAFKA_PORT, node.id()),
                node.http(),
                node.site() == null ? "" : "\nrack = \"" + node.site() + "\"",
                node.kafkaSites().isEmpty()
                    ? ""
                    : "\nsite_ports = [%s]"
                        .formatted(
                            formatStrings(
                                node.kafkaSites().entrySet().stream()
                                    .map(
                                        site ->
                                            site.getKey()
                                                + "="
                                                + HostPort.parse(site.getValue()).port()))))
        + (objectStoreUrl == null ? "" : "\n[object_store]\nurl = \"" + objectStoreUrl + "\"\n")
        + (isSecure ? LocalSecurity.formatConfig(node) : "");
  }

  private Node describeNode(int id) {
    List<NodeRole> roles =
        Stream.of(NodeRole.values())
            .filter(
                role ->
                    switch (role) {
                      case GATEWAY -> true;
                      case STORAGE -> id < nodeCount;
                      case CONTROLLER -> id < Math.min(nodeCount, VOTER_COUNT);
                    })
            .toList();
    return new Node(
        id,
        roles,
        siteCount == 0 ? null : getSiteName(id % siteCount),
        formatAddress(NodeConfigReader.DEFAULT_MQTT_PORT, id),
        id < nodeCount ? formatAddress(NodeConfigReader.DEFAULT_KAFKA_PORT, id) : null,
        listKafkaSiteAddresses(id),
        formatAddress(NodeConfigReader.DEFAULT_HTTP_PORT, id),
        getNodePath(id, ".toml").toString(),
        getNodePath(id, "").toString(),
        getNodePath(id, ".pid").toString());
  }

  /** Each site has a block of {@code nodeCount} ports, after those of the ordinary listeners. */
  private Map<String, String> listKafkaSiteAddresses(int nodeId) {
    Map<String, String> addresses = new TreeMap<>();
    for (int index = 0; index < siteCount && nodeId < nodeCount; index++) {
      addresses.put(
          getSiteName(index),
          formatAddress(NodeConfigReader.DEFAULT_KAFKA_PORT + nodeCount * (index + 1), nodeId));
    }
    return addresses;
  }

  private static String getSiteName(int siteIndex) {
    return Character.toString('a' + siteIndex);
  }

  private Path getNodePath(int nodeId, String suffix) {
    return directory.resolve("node-" + nodeId + suffix);
  }

  private String formatAddress(int basePort, int nodeId) {
    return "127.0.0.1:" + (basePort + nodeId + portOffset);
  }

  private static String formatStrings(Stream<String> values) {
    return values.collect(Collectors.joining("\", \"", "\"", "\""));
  }
}
