package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.cluster.ShardTasks;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.replication.Replica;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Serves OffsetForLeaderEpoch, with which a consumer checks its position after a leader change.
 * Consumers read committed records only and those are never truncated, so no answer may fall below
 * a consumer's position or be undefined: either would reset the consumer.
 */
public final class LeaderEpochHandler {
  /** The end of an epoch that, as far as a fallback leader knows, has not ended. */
  private static final long OPEN_EPOCH_END = Long.MAX_VALUE;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final ShardLoops<ShardResolver> shards;
  private final ErrorCounter errors;

  public LeaderEpochHandler(
      EventLoop loop, ClusterView cluster, ShardLoops<ShardResolver> shards, ErrorCounter errors) {
    this.loop = loop;
    this.cluster = cluster;
    this.shards = shards;
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        OffsetForLeaderEpochRequestData.class,
        4,
        ApiKeys.OFFSET_FOR_LEADER_EPOCH,
        this::handleOffsetForLeaderEpoch);
  }

  private void handleOffsetForLeaderEpoch(
      KafkaRequest request, OffsetForLeaderEpochRequestData body) {
    OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
    ShardTasks<ShardResolver> tasks = new ShardTasks<>(shards);
    for (OffsetForLeaderTopic topic : body.topics()) {
      OffsetForLeaderTopicResult result = new OffsetForLeaderTopicResult().setTopic(topic.topic());
      for (OffsetForLeaderPartition query : topic.partitions()) {
        EpochEndOffset end = new EpochEndOffset().setPartition(query.partition());
        result.partitions().add(end);
        ShardId shardId = cluster.findShardId(topic.topic(), query.partition());
        if (shardId == null) {
          end.setErrorCode(errors.recordError(Errors.UNKNOWN_TOPIC_OR_PARTITION));
          continue;
        }
        tasks.addTask(
            shardId,
            (resolver, onDone) -> {
              findEpochEnd(resolver.resolveShard(shardId, query.currentLeaderEpoch()), query, end);
              if (end.errorCode() == Errors.NONE.code()) {
                // The epochs of a deleted stream of this name end at the base.
                end.setEndOffset(
                    Math.max(
                        end.endOffset(),
                        resolver.getCluster().getMetadata().getBaseOffset(shardId)));
              }
              onDone.run();
            });
      }
      response.topics().add(result);
    }
    tasks.runTasks(loop, () -> request.respond(response));
  }

  private void findEpochEnd(
      ShardAccess access, OffsetForLeaderPartition query, EpochEndOffset result) {
    switch (access) {
      case ShardAccess.Denied denied -> result.setErrorCode(errors.recordError(denied.error()));
      case ShardAccess.Granted granted -> {
        Replica replica = granted.replica();
        Replica.EpochEnd end = replica.getEndOffsetForEpoch(query.leaderEpoch());
        if (end == null) {
          result.setErrorCode(errors.recordError(Errors.UNKNOWN_LEADER_EPOCH));
        } else if (granted.isFallbackLeader() && end.endOffset() >= replica.getCommitOffset()) {
          // A fallback leader's log is authoritative only below its commit offset.
          result.setLeaderEpoch(query.leaderEpoch()).setEndOffset(OPEN_EPOCH_END);
        } else {
          result.setLeaderEpoch(end.epoch()).setEndOffset(end.endOffset());
        }
      }
    }
  }
}
