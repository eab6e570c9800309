package io.onelog.kafka.fetch;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves OffsetForLeaderEpoch, with which a consumer checks its position after a leader change.
 * Consumers read committed records only and those are never truncated, so no answer may fall below
 * a consumer's position or be undefined: either would reset the consumer.
 */
public final class LeaderEpochHandler {
  /** The end of an epoch that, as far as a fallback leader knows, has not ended. */
  private static final long OPEN_EPOCH_END = Long.MAX_VALUE;

  private final ClusterView cluster;
  private final ShardResolver shards;
  private final ErrorCounter errors;

  public LeaderEpochHandler(ClusterView cluster, ShardResolver shards, ErrorCounter errors) {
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
    for (OffsetForLeaderTopic topic : body.topics()) {
      OffsetForLeaderTopicResult result = new OffsetForLeaderTopicResult().setTopic(topic.topic());
      StreamInfo stream = cluster.findStream(topic.topic());
      topic.partitions().forEach(query -> result.partitions().add(findEpochEnd(stream, query)));
      response.topics().add(result);
    }
    request.respond(response);
  }

  private EpochEndOffset findEpochEnd(@Nullable StreamInfo stream, OffsetForLeaderPartition query) {
    EpochEndOffset result = new EpochEndOffset().setPartition(query.partition());
    return switch (shards.resolveShard(stream, query.partition(), query.currentLeaderEpoch())) {
      case ShardAccess.Denied denied -> result.setErrorCode(errors.recordError(denied.error()));
      case ShardAccess.Granted(Replica replica, boolean isFallbackLeader) -> {
        Replica.EpochEnd end = replica.getEndOffsetForEpoch(query.leaderEpoch());
        if (end == null) {
          yield result.setErrorCode(errors.recordError(Errors.UNKNOWN_LEADER_EPOCH));
        }
        // A fallback leader's log is authoritative only below its commit offset.
        yield isFallbackLeader && end.endOffset() >= replica.getCommitOffset()
            ? result.setLeaderEpoch(query.leaderEpoch()).setEndOffset(OPEN_EPOCH_END)
            : result.setLeaderEpoch(end.epoch()).setEndOffset(end.endOffset());
      }
    };
  }
}
