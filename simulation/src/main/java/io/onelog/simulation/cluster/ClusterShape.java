package io.onelog.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.HostPort;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.config.NodeConfigReader;
import io.onelog.server.config.NodeResources;
import io.onelog.simulation.history.SensorEvent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/**
 * The nodes and settings of a cluster.
 *
 * @param nodeRoles of the initial nodes, by node id; storage nodes come first
 * @param rackCount the racks over which nodes are spread by id; 0 for none
 * @param tuning the {@code tuning} table of each node's configuration
 */
public record ClusterShape(
    List<List<NodeRole>> nodeRoles,
    int shardCount,
    int sessionShardCount,
    int rackCount,
    SortedMap<String, String> tuning) {
  public static final String READINGS = "readings";
  public static final String COMMANDS = "commands";
  public static final List<String> TOPICS = List.of(READINGS, COMMANDS);

  /** A stream that only a scenario writes to. */
  public static final String HISTORY = "history";

  public static final int MQTT_PORT = NodeConfigReader.DEFAULT_MQTT_PORT;
  public static final int KAFKA_PORT = NodeConfigReader.DEFAULT_KAFKA_PORT;

  private static final int VOTER_COUNT = 3;

  /** Draws 3 to 5 storage nodes, with the controller and the gateways on them or apart. */
  public static ClusterShape drawShape(RandomGenerator random) {
    int storageCount = Draws.drawValue(random, 3, 3, 3, 3, 4, 5);
    int gatewayCount = Draws.drawValue(random, 0, 1, 1, 2);
    int controllerCount = Draws.drawChance(random, 35) ? VOTER_COUNT : 0;
    int storageVoterCount =
        controllerCount > 0
            ? 0
            : storageCount == 5 ? Draws.drawValue(random, VOTER_COUNT, 5) : VOTER_COUNT;
    boolean hasCombinedGateways = gatewayCount == 0 || Draws.drawChance(random, 60);
    List<List<NodeRole>> nodeRoles = new ArrayList<>();
    for (int nodeId = 0; nodeId < storageCount; nodeId++) {
      List<NodeRole> roles = new ArrayList<>(List.of(NodeRole.STORAGE));
      if (nodeId < storageVoterCount) {
        roles.add(NodeRole.CONTROLLER);
      }
      if (hasCombinedGateways) {
        roles.add(NodeRole.GATEWAY);
      }
      nodeRoles.add(roles);
    }
    nodeRoles.addAll(Collections.nCopies(controllerCount, List.of(NodeRole.CONTROLLER)));
    nodeRoles.addAll(Collections.nCopies(gatewayCount, List.of(NodeRole.GATEWAY)));
    SortedMap<String, String> tuning = Tuning.drawTuning(random);
    tuning.put("metadata.max_moves_per_node", Integer.toString(Draws.drawValue(random, 2, 8, 8)));
    return new ClusterShape(
        nodeRoles,
        random.nextInt(1, 4),
        random.nextInt(1, 4),
        Draws.drawValue(random, 0, 0, 2, 3),
        tuning);
  }

  /** Returns three storage nodes that are also the voters, and two gateways. */
  public static ClusterShape createFixedShape() {
    List<NodeRole> storage = List.of(NodeRole.STORAGE, NodeRole.CONTROLLER);
    List<NodeRole> gateway = List.of(NodeRole.GATEWAY);
    return new ClusterShape(
        List.of(storage, storage, storage, gateway, gateway), 1, 1, 0, Tuning.createSmallTuning());
  }

  /** Returns storage nodes, then three nodes that are only voters, then two gateways. */
  public static ClusterShape createSeparatedShape(int storageCount) {
    List<List<NodeRole>> nodeRoles = new ArrayList<>();
    nodeRoles.addAll(Collections.nCopies(storageCount, List.of(NodeRole.STORAGE)));
    nodeRoles.addAll(Collections.nCopies(VOTER_COUNT, List.of(NodeRole.CONTROLLER)));
    nodeRoles.addAll(Collections.nCopies(2, List.of(NodeRole.GATEWAY)));
    return new ClusterShape(nodeRoles, 1, 1, 0, Tuning.createSmallTuning());
  }

  /** Returns a copy in which retention may delete all but {@code retentionBytes} of each shard. */
  public ClusterShape withRetentionBytes(int retentionBytes) {
    SortedMap<String, String> changed = new TreeMap<>(tuning);
    changed.put(Tuning.RETENTION_BYTES, Integer.toString(retentionBytes));
    return new ClusterShape(nodeRoles, shardCount, sessionShardCount, rackCount, changed);
  }

  /** Returns a copy whose nodes are assigned in turn to {@code siteCount} sites. */
  public ClusterShape withSiteCount(int siteCount) {
    return new ClusterShape(nodeRoles, shardCount, sessionShardCount, siteCount, tuning);
  }

  /** Returns the node's setting {@code rack}, which is empty without sites. */
  public String getSite(int nodeId) {
    return rackCount == 0 ? "" : "rack" + nodeId % rackCount;
  }

  /** Returns the port on which every storage node serves the clients of rack {@code rackIndex}. */
  public static int getKafkaSitePort(int rackIndex) {
    return KAFKA_PORT + 1 + rackIndex;
  }

  /** Returns a copy whose nodes have an object store. */
  public ClusterShape withObjectStore() {
    SortedMap<String, String> changed = new TreeMap<>(tuning);
    changed.putAll(Tuning.createSmallTieringTuning());
    changed.putAll(tuning);
    return new ClusterShape(nodeRoles, shardCount, sessionShardCount, rackCount, changed);
  }

  /** The nodes have a store if one of its settings is tuned. */
  public boolean hasObjectStore() {
    return tuning.containsKey("tiering.range_bytes");
  }

  /** Returns whether a stream stays unchanged after the load. The clients of others never stop. */
  public static boolean hasFiniteLoad(String streamName) {
    return TOPICS.contains(streamName)
        || streamName.equals(HISTORY)
        || streamName.equals(SensorEvent.TOPIC);
  }

  public static String getHostName(int nodeId) {
    return "node" + nodeId;
  }

  List<Integer> getNodeIds(NodeRole role) {
    return IntStream.range(0, nodeRoles.size())
        .filter(id -> nodeRoles.get(id).contains(role))
        .boxed()
        .toList();
  }

  /** Returns the partition of {@code topic} to which an MQTT publish with {@code key} goes. */
  public TopicPartition computePartition(String topic, String key) {
    return new TopicPartition(
        topic, Utils.toPositive(Utils.murmur2(key.getBytes(UTF_8))) % shardCount);
  }

  /** Returns the partitions that clients use. */
  public List<TopicPartition> getPartitions() {
    return TOPICS.stream()
        .flatMap(
            topic ->
                IntStream.range(0, shardCount).mapToObj(index -> new TopicPartition(topic, index)))
        .toList();
  }

  /** Returns the age below which no record may be deleted, or 0 if size deletes records too. */
  public long getMinRetentionMillis() {
    return tuning.containsKey(Tuning.RETENTION_BYTES)
        ? 0
        : Long.parseLong(tuning.getOrDefault(Tuning.RETENTION_MS, Long.toString(Long.MAX_VALUE)));
  }

  public boolean hasShortTimeouts() {
    return tuning.containsKey("metadata.failure_timeout");
  }

  public Duration getRepairDelay() {
    return Duration.parse("PT" + tuning.get(Tuning.REPAIR_DELAY));
  }

  /** Returns whether the index by key is so fine that searches exercise it. */
  public boolean searchesRecords() {
    return tuning.containsKey(Tuning.RANGE_KEY_COUNT);
  }

  /** With one session shard, no move of a replica lowers the limit that the heap implies. */
  public boolean hasSmallHeap() {
    return sessionShardCount == 1;
  }

  /** Returns whether retention deletes records during a run. */
  public boolean hasRetention() {
    return tuning.containsKey(Tuning.RETENTION_BYTES) || tuning.containsKey(Tuning.RETENTION_MS);
  }

  /** {@code seedIds} are the nodes that the configuration names as controllers. */
  public NodeConfig createNodeConfig(int nodeId, List<NodeRole> roles, List<Integer> seedIds) {
    return createNodeConfig(nodeId, getHostName(nodeId), roles, seedIds);
  }

  NodeConfig createNodeConfig(
      int nodeId, String host, List<NodeRole> roles, List<Integer> seedIds) {
    Map<String, Object> settings = new LinkedHashMap<>();
    settings.put("node_id", nodeId);
    settings.put(
        "roles",
        roles.stream()
            .map(role -> role.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(",")));
    settings.put("data_dir", "data");
    settings.put("mqtt.threads", 1);
    settings.put("kafka.threads", 1 + nodeId % 2);
    if (rackCount > 0) {
      settings.put("rack", getSite(nodeId));
    }
    settings.put(
        "cluster.controllers",
        seedIds.stream()
            .map(
                id ->
                    id + "@" + new HostPort(getHostName(id), NodeConfigReader.DEFAULT_CLUSTER_PORT))
            .collect(Collectors.joining(",")));
    settings.put("cluster.advertise", new HostPort(host, NodeConfigReader.DEFAULT_CLUSTER_PORT));
    settings.put("mqtt.advertise", new HostPort(host, MQTT_PORT));
    settings.put("kafka.advertise", new HostPort(host, KAFKA_PORT));
    if (rackCount > 0) {
      settings.put(
          "kafka.site_ports",
          IntStream.range(0, rackCount)
              .mapToObj(index -> "rack" + index + "=" + getKafkaSitePort(index))
              .collect(Collectors.joining(",")));
    }
    settings.put("cluster.initial_storage_nodes", getNodeIds(NodeRole.STORAGE).size());
    settings.put("cluster.shards", shardCount);
    settings.put("cluster.session_shards", sessionShardCount);
    tuning.forEach((key, value) -> settings.put("tuning." + key, value));
    StringBuilder toml = new StringBuilder();
    settings.forEach((key, value) -> toml.append(key).append(" = '").append(value).append("'\n"));
    NodeResources resources =
        hasSmallHeap() && roles.contains(NodeRole.STORAGE)
            ? NodeResources.UNLIMITED.withHeapBytes(
                HeapShare.SESSIONS.computeRequiredHeapBytes(SimulatedLimits.SESSION_BYTES))
            : NodeResources.UNLIMITED;
    return NodeConfigReader.parseConfig(toml.toString(), Map.of(), Path.of("/"), resources);
  }

  /**
   * Returns whether a shard lists the batches of only one producer, so that the others are idle.
   */
  public boolean shrinksProducers() {
    return "1".equals(tuning.get(Tuning.MAX_PRODUCER_COUNT));
  }
}
