package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Serves ListOffsets. An answer that depends on where the log ends is given only after a follower
 * has confirmed the leadership, so the latest offset never goes backwards.
 */
public final class ListOffsetsHandler {
  private static final long LATEST_TIMESTAMP = -1;
  private static final long EARLIEST_TIMESTAMP = -2;
  private static final long MAX_TIMESTAMP = -3;
  private static final int FIRST_VERSION_WITH_MAX_TIMESTAMP = 7;
  private static final int FIRST_VERSION_WITH_LEADER_EPOCH = 4;
  private static final Duration DELETION_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_DELETION_POLL_COUNT = 100;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final ShardResolver shards;
  private final RecordReader reader;
  private final SearchQueue searches;
  private final ErrorCounter errors;

  public ListOffsetsHandler(
      EventLoop loop,
      ClusterView cluster,
      ShardResolver shards,
      Decompressor decompressor,
      ErrorCounter errors) {
    this.loop = loop;
    this.cluster = cluster;
    this.shards = shards;
    this.reader = new RecordReader(decompressor);
    this.searches = new SearchQueue(loop);
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        ListOffsetsRequestData.class, 7, ApiKeys.LIST_OFFSETS, this::handleListOffsets);
  }

  private void handleListOffsets(KafkaRequest request, ListOffsetsRequestData body) {
    ListOffsetsResponseData response = new ListOffsetsResponseData();
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    Set<ShardId> seenShards = new HashSet<>();
    for (ListOffsetsTopic topic : body.topics()) {
      ListOffsetsTopicResponse topicResult = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResult);
      StreamInfo stream = cluster.findStream(topic.name());
      for (ListOffsetsPartition query : topic.partitions()) {
        Lookup lookup = new Lookup(request, query.partitionIndex(), completion);
        topicResult.partitions().add(lookup.result);
        switch (shards.resolveShard(stream, query.partitionIndex(), query.currentLeaderEpoch())) {
          case ShardAccess.Denied denied -> lookup.fail(denied.error());
          case ShardAccess.Granted granted when !seenShards.add(granted.replica().getShardId()) ->
              lookup.fail(Errors.INVALID_REQUEST);
          case ShardAccess.Granted granted -> lookup.start(granted, query.timestamp());
        }
      }
    }
    completion.seal();
  }

  /** The lookup in one partition. It ends with {@link #succeed} or {@link #fail}. */
  private final class Lookup {
    private final KafkaRequest request;
    private final CompletionCounter completion;
    private final ListOffsetsPartitionResponse result;
    private int deletionPollCount;

    Lookup(KafkaRequest request, int partitionIndex, CompletionCounter completion) {
      this.request = request;
      this.completion = completion;
      this.result = new ListOffsetsPartitionResponse().setPartitionIndex(partitionIndex);
      completion.startOperation();
    }

    void start(ShardAccess.Granted access, long timestamp) {
      Replica replica = access.replica();
      if (timestamp != LATEST_TIMESTAMP && replica.getPendingLogStartOffset() > 0) {
        restartAfterDeletion(access, timestamp);
      } else if (timestamp == EARLIEST_TIMESTAMP && !replica.isStateCurrent()) {
        // The replay may still raise the log start, or find compacted records below it.
        fail(Errors.LEADER_NOT_AVAILABLE);
      } else if (timestamp == EARLIEST_TIMESTAMP) {
        succeed(access.getRecords().getLogStartOffset(), -1, ShardResolver.NO_EPOCH);
      } else if (timestamp == LATEST_TIMESTAMP) {
        confirmLeadership(
            access, () -> succeed(replica.getCommitOffset(), -1, replica.getLeaderEpoch()));
      } else if (timestamp == MAX_TIMESTAMP
          && request.getVersion() >= FIRST_VERSION_WITH_MAX_TIMESTAMP) {
        confirmLeadership(
            access,
            () ->
                new MaxTimestampSearch(
                        (millis, callback) -> findRecord(access, millis, callback),
                        found -> completeSearch(access, found))
                    .start());
      } else if (timestamp < 0) {
        fail(Errors.UNSUPPORTED_VERSION);
      } else {
        findRecord(access, timestamp, found -> completeSearch(access, found));
      }
    }

    private void restartAfterDeletion(ShardAccess.Granted access, long timestamp) {
      loop.schedule(
          DELETION_POLL_INTERVAL,
          () -> {
            if (++deletionPollCount < MAX_DELETION_POLL_COUNT && isStillGranted(access)) {
              start(access, timestamp);
            } else {
              fail(Errors.LEADER_NOT_AVAILABLE);
            }
          });
    }

    private void findRecord(
        ShardAccess.Granted access, long timestamp, Consumer<TimestampSearch.Result> callback) {
      searches.addSearch(
          onEnd -> {
            if (request.isAbandoned()) {
              onEnd.run();
            } else if (!isStillGranted(access)) {
              callback.accept(new TimestampSearch.Unavailable());
              onEnd.run();
            } else {
              new TimestampSearch(
                      access.getRecords(), reader, timestamp, callback.andThen(_ -> onEnd.run()))
                  .start();
            }
          });
    }

    private boolean isStillGranted(ShardAccess.Granted access) {
      ShardId shardId = access.replica().getShardId();
      StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
      return access.equals(shards.resolveShard(stream, shardId.index(), ShardResolver.NO_EPOCH));
    }

    private void completeSearch(ShardAccess.Granted access, TimestampSearch.Result searchResult) {
      switch (searchResult) {
        case TimestampSearch.Found found ->
            succeed(found.offset(), found.timestampMillis(), found.leaderEpoch());
        case TimestampSearch.NotFound _ ->
            confirmLeadership(access, () -> succeed(-1, -1, ShardResolver.NO_EPOCH));
        case TimestampSearch.Unavailable _ -> fail(Errors.LEADER_NOT_AVAILABLE);
      }
    }

    private void confirmLeadership(ShardAccess.Granted access, Runnable onConfirmed) {
      if (access.isFallbackLeader()) {
        request.getClientState().requestRedirect();
        fail(Errors.LEADER_NOT_AVAILABLE);
        return;
      }
      access
          .replica()
          .confirmLeadership(
              confirmed -> {
                if (confirmed) {
                  onConfirmed.run();
                } else {
                  fail(Errors.LEADER_NOT_AVAILABLE);
                }
              });
    }

    private void succeed(long offset, long timestamp, int leaderEpoch) {
      result.setOffset(offset).setTimestamp(timestamp);
      if (request.getVersion() >= FIRST_VERSION_WITH_LEADER_EPOCH) {
        result.setLeaderEpoch(leaderEpoch);
      }
      completion.completeOperation();
    }

    void fail(Errors error) {
      result.setErrorCode(errors.recordError(error));
      completion.completeOperation();
    }
  }
}
