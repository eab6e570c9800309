package io.onelog.server;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.server.WriteProgressReporter.Condition;
import io.onelog.server.WriteProgressReporter.Progress;
import io.onelog.server.WriteProgressReporter.Query;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Waits until the session shards meet a {@link Condition}, and then until every other shard has
 * committed or discarded the records that it holds. A ready leader has committed all that earlier
 * leaders left, so only its own records matter. Confined to the main loop.
 */
final class WriteBarrier {
  private final Messenger messenger;
  private final MetadataView view;
  private final long requestId;
  private final Condition condition;
  private final long incarnation;
  private final int removedNodeCount;
  private final NavigableSet<ShardId> sessionShardIds = new TreeSet<>();
  private final NavigableSet<ShardId> streamShardIds = new TreeSet<>();
  private final Map<ShardId, Progress> firstProgressByShardId = new HashMap<>();

  /** Only leaders that know {@code incarnation} of this node and that many removals report. */
  WriteBarrier(
      Messenger messenger,
      MetadataView view,
      long requestId,
      Condition condition,
      long incarnation,
      int removedNodeCount) {
    this.incarnation = incarnation;
    this.removedNodeCount = removedNodeCount;
    this.messenger = messenger;
    this.view = view;
    this.requestId = requestId;
    this.condition = condition;
    ClusterMetadata image = view.getMetadata();
    image.forEachShard(
        (shardId, _) -> {
          if (image.isStreamDeleted(shardId.streamId())) {
            return;
          }
          if (!Objects.requireNonNull(image.getStream(shardId.streamId())).isInternal()) {
            streamShardIds.add(shardId);
          } else if (!condition.equals(Condition.NONE)) {
            sessionShardIds.add(shardId);
          }
        });
  }

  long getRequestId() {
    return requestId;
  }

  boolean isComplete() {
    return getPendingShardIds().isEmpty();
  }

  /** Returns the leaders of the pending shards, and all replicas of those that have none. */
  List<Integer> listPendingNodeIds() {
    return getPendingShardIds().stream()
        .map(view.getMetadata()::getShard)
        .filter(Objects::nonNull)
        .flatMap(
            shard -> shard.hasLeader() ? Stream.of(shard.leaderId()) : shard.replicas().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Call it periodically until {@link #isComplete}. */
  void sendQueries() {
    Map<Endpoint, List<ShardId>> shardIdsByLeader = new LinkedHashMap<>();
    for (ShardId shardId : getPendingShardIds()) {
      ShardInfo shard = view.getMetadata().getShard(shardId);
      if (shard != null && shard.hasLeader()) {
        shardIdsByLeader
            .computeIfAbsent(
                messenger.getShardEndpoint(shard.leaderId(), shardId), _ -> new ArrayList<>())
            .add(shardId);
      }
    }
    shardIdsByLeader.forEach(
        (leader, shardIds) ->
            messenger.send(
                leader, new Query(requestId, shardIds, condition, incarnation, removedNodeCount)));
  }

  void handleReport(WriteProgressReporter.Report report) {
    boolean awaitedSessionShards = !sessionShardIds.isEmpty();
    report.shards().forEach(this::recordProgress);
    if (awaitedSessionShards && sessionShardIds.isEmpty()) {
      sendQueries();
    }
  }

  private void recordProgress(Progress progress) {
    ShardInfo shard = view.getMetadata().getShard(progress.shardId());
    if (shard == null || progress.leaderEpoch() < shard.leaderEpoch()) {
      return;
    }
    Progress first =
        firstProgressByShardId.merge(
            progress.shardId(),
            progress,
            (known, latest) -> known.leaderEpoch() == latest.leaderEpoch() ? known : latest);
    if (progress.commitOffset() >= first.endOffset()) {
      sessionShardIds.remove(progress.shardId());
      streamShardIds.remove(progress.shardId());
    }
  }

  private NavigableSet<ShardId> getPendingShardIds() {
    streamShardIds.removeIf(shardId -> view.getMetadata().isStreamDeleted(shardId.streamId()));
    return sessionShardIds.isEmpty() ? streamShardIds : sessionShardIds;
  }
}
