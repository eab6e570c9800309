package io.onelog.kafka.admin;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.cluster.ShardTasks;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import java.time.Duration;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Serves DeleteRecords, which raises a log's start offset whoever still reads below it. */
public final class DeleteRecordsHandler {
  private static final long HIGH_WATERMARK = -1;

  /** For a request without a timeout, which could otherwise never succeed. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final ShardLoops<ShardResolver> shards;
  private final TopicDeletionTimes deletionTimes;
  private final ErrorCounter errors;

  public DeleteRecordsHandler(
      EventLoop loop,
      ClusterView cluster,
      ShardLoops<ShardResolver> shards,
      TopicDeletionTimes deletionTimes,
      ErrorCounter errors) {
    this.loop = loop;
    this.cluster = cluster;
    this.shards = shards;
    this.deletionTimes = deletionTimes;
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        DeleteRecordsRequestData.class, 2, ApiKeys.DELETE_RECORDS, this::handleDeleteRecords);
  }

  private void handleDeleteRecords(KafkaRequest request, DeleteRecordsRequestData body) {
    DeleteRecordsResponseData response = new DeleteRecordsResponseData();
    ShardTasks<ShardResolver> tasks = new ShardTasks<>(shards);
    Duration timeout = body.timeoutMs() > 0 ? Duration.ofMillis(body.timeoutMs()) : DEFAULT_TIMEOUT;
    for (DeleteRecordsTopic topic : body.topics()) {
      DeleteRecordsTopicResult topicResult = new DeleteRecordsTopicResult().setName(topic.name());
      response.topics().add(topicResult);

      for (DeleteRecordsPartition query : topic.partitions()) {
        DeleteRecordsPartitionResult result =
            new DeleteRecordsPartitionResult()
                .setPartitionIndex(query.partitionIndex())
                .setLowWatermark(-1)
                .setErrorCode(Errors.REQUEST_TIMED_OUT.code());
        topicResult.partitions().add(result);
        ShardId shardId = cluster.findShardId(topic.name(), query.partitionIndex());
        if (shardId == null) {
          result.setErrorCode(errors.recordError(Errors.UNKNOWN_TOPIC_OR_PARTITION));
          continue;
        }
        if (deletionTimes.mayPrecedeDeletion(request, topic.name())) {
          result.setErrorCode(errors.recordError(Errors.NOT_LEADER_OR_FOLLOWER));
          continue;
        }
        tasks.addTask(
            shardId,
            (resolver, onDone) -> {
              CompletionCounter completion = new CompletionCounter(onDone);
              startDeletion(resolver, shardId, query.offset(), result, completion);
              completion.seal(resolver.getEnvironment().loop(), timeout);
            });
      }
    }
    tasks.runTasks(loop, () -> request.respond(response));
  }

  private void startDeletion(
      ShardResolver resolver,
      ShardId shardId,
      long offset,
      DeleteRecordsPartitionResult result,
      CompletionCounter completion) {
    StreamInfo stream = resolver.getCluster().getMetadata().getStream(shardId.streamId());
    switch (resolver.resolveShard(shardId, ShardResolver.NO_EPOCH)) {
      case ShardAccess.Denied denied -> result.setErrorCode(errors.recordError(denied.error()));
      case ShardAccess.Granted granted when granted.isFallbackLeader() ->
          result.setErrorCode(errors.recordError(Errors.NOT_LEADER_OR_FOLLOWER));
      case ShardAccess.Granted granted
          when requireNonNull(stream).config().cleanup().isCompacted()
              || granted.getRecords().hasCompactedCopies() ->
          result.setErrorCode(errors.recordError(Errors.POLICY_VIOLATION));
      case ShardAccess.Granted granted ->
          deleteRecords(granted.replica(), offset, result, completion);
    }
  }

  private void deleteRecords(
      Replica replica,
      long requestedOffset,
      DeleteRecordsPartitionResult result,
      CompletionCounter completion) {
    long offset = requestedOffset == HIGH_WATERMARK ? replica.getCommitOffset() : requestedOffset;
    if (offset < 0 || offset > replica.getCommitOffset()) {
      result.setErrorCode(errors.recordError(Errors.OFFSET_OUT_OF_RANGE));
      return;
    }
    completion.startOperation();
    replica.advanceLogStart(
        offset,
        committed -> {
          if (completion.isDone()) {
            return; // After the timeout, the result belongs to the main loop.
          }
          result
              .setErrorCode(
                  errors.recordError(committed ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER))
              .setLowWatermark(committed ? VisibleRecords.of(replica).getStartOffset() : -1);
          completion.completeOperation();
        });
  }
}
