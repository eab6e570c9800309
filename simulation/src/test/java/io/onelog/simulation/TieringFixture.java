package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.tiering.layout.ShardDirectory;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A cluster with an object store, and the steps of the tests of tiering in its readings shard. */
abstract class TieringFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Duration LOAD_DURATION = Duration.ofSeconds(5);

  final FixedScenario scenario;
  final SimulatedCluster cluster;
  final SimulatedObjectStore store;
  final ScriptedKafkaClient kafka;
  final ShardId shardId;
  final String prefix;

  TieringFixture(ClusterShape shape) {
    this(shape, ClusterVersion.NEWEST);
  }

  TieringFixture(ClusterShape shape, ClusterVersion version) {
    scenario = new FixedScenario(shape.withObjectStore(), true, 1, version);
    cluster = scenario.cluster;
    store = requireNonNull(cluster.getObjectStore());
    kafka = new ScriptedKafkaClient(cluster, scenario.history, scenario.coverage);
    shardId = cluster.getShardId(FixedScenario.READINGS);
    prefix = requireNonNull(ShardDirectory.find(cluster.getMetadata(), shardId)).getPrefix();
  }

  void evictRecords() {
    changeSetting("local.retention.ms", "0");
    scenario.runLoad(LOAD_DURATION);
    waitForEviction();
  }

  void waitForUploads() {
    runUntil(
        () ->
            scenario.simulation.getWorkload().findPendingWork(scenario.simulator.getNowNanos())
                == null);
    runUntil(() -> getLeader().getRemoteIndex().getEndOffset() == getLeader().getCommitOffset());
    scenario.simulator.runFor(Duration.ofSeconds(1));
  }

  void waitForEviction() {
    waitForUploads();
    runUntil(
        () ->
            listReplicas().stream()
                .allMatch(
                    replica -> replica.getLocalStartOffset() > replica.getCommitOffset() * 3 / 4));
  }

  void finishWithNewGroup() {
    scenario.addGroupMember();
    scenario.finishExactlyOnce();
  }

  void changeSetting(String key, String value) {
    kafka.changeSetting(ClusterShape.READINGS, key, value);
  }

  Replica getLeader() {
    return requireNonNull(scenario.getLeader(shardId).getReplica(shardId));
  }

  List<Replica> listReplicas() {
    return cluster.getNodes(NodeRole.STORAGE).stream()
        .map(node -> node.getReplica(shardId))
        .toList();
  }

  List<String> listKeys() {
    return store.getObjects().keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  void runUntil(BooleanSupplier condition) {
    scenario.simulator.runUntil(condition, TIMEOUT);
  }
}
