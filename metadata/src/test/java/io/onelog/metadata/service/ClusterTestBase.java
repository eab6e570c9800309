package io.onelog.metadata.service;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.metadata.testing.SimulatedMetadataCluster.Node;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.List;

/** A simulated cluster of three combined nodes whose replicas vote with empty logs. */
abstract class ClusterTestBase {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  static final ClusterSettings SETTINGS = ClusterSettings.DEFAULT.withShardCounts(6, 3);
  static final ShardId SHARD = new ShardId(1, 0);

  final Simulator simulator = new Simulator(1);
  final SimulatedMetadataCluster cluster = new SimulatedMetadataCluster(simulator, 3, SETTINGS);

  ClusterTestBase() {
    cluster.setNodeInitializer(
        node -> SimulatedMetadataCluster.voteWithEmptyLogs(node.getClient()));
  }

  ClusterMetadata getMetadata() {
    return cluster.getLatestMetadata();
  }

  List<ShardInfo> getShards() {
    return getMetadata().getStreams().stream().flatMap(stream -> stream.shards().stream()).toList();
  }

  SimulatedDisk getDisk(int nodeId) {
    return simulator.getHost("node" + nodeId).getDisk();
  }

  void crashNode(int nodeId) {
    cluster.getNode(nodeId).process().crash();
  }

  Node startAndRegister(int nodeId) {
    Node node = cluster.startNode(nodeId);
    simulator.runUntil(() -> node.getClient().getIncarnation() > 0, TIMEOUT);
    return node;
  }

  void isolateNode(int nodeId) {
    simulator
        .getNetwork()
        .partition(
            List.of("node" + nodeId),
            List.of("node" + (nodeId + 1) % 3, "node" + (nodeId + 2) % 3));
  }

  boolean isEveryShardLedByAnotherNode(int nodeId) {
    return getShards().stream().allMatch(shard -> shard.hasLeader() && shard.leaderId() != nodeId);
  }

  double readGauge(int nodeId, String name) {
    return cluster.getNode(nodeId).getEnvironment().metrics().get(name).gauge().value();
  }

  double sumCounter(String name) {
    return cluster.getRunningNodes().stream()
        .mapToDouble(node -> node.getEnvironment().metrics().counter(name).count())
        .sum();
  }
}
