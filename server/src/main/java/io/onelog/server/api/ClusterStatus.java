package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayList;
import java.util.List;

/** The body of {@code GET /v1/cluster}: one node's view of the cluster. */
public record ClusterStatus(
    String clusterId, int controllerId, List<NodeStatus> nodes, List<StreamStatus> streams) {
  /** A registered node. */
  public record NodeStatus(int id, List<NodeRole> roles, boolean alive, long incarnation) {}

  /** A stream and its shards, by index. */
  public record StreamStatus(String name, String template, List<ShardStatus> shards) {}

  /**
   * A shard; {@code leader} is -1 during an election, and {@code isr} holds the live, intact
   * members.
   */
  public record ShardStatus(int leader, int epoch, List<Integer> replicas, List<Integer> isr) {}

  public static ClusterStatus of(ClusterMetadata metadata) {
    return new ClusterStatus(
        metadata.getClusterId(),
        metadata.getControllerId(),
        metadata.getNodes().stream()
            .map(
                node ->
                    new NodeStatus(
                        node.id(), node.descriptor().roles(), node.alive(), node.incarnation()))
            .toList(),
        metadata.getStreams().stream().map(stream -> describeStream(metadata, stream)).toList());
  }

  private static StreamStatus describeStream(ClusterMetadata metadata, StreamInfo stream) {
    List<ShardStatus> shards = new ArrayList<>();
    for (ShardInfo shard : stream.shards()) {
      List<Integer> inSync = metadata.listLiveInSyncReplicas(shard);
      shards.add(new ShardStatus(shard.leaderId(), shard.leaderEpoch(), shard.replicas(), inSync));
    }
    return new StreamStatus(stream.name(), stream.config().template().toString(), shards);
  }
}
