package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.cluster.ShardTasks;
import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.stream.record.RecordReader;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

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

  /** What the lookups on one shard loop share. */
  private record LoopState(
      EventLoop loop, ShardResolver shards, RecordReader reader, SearchQueue searches) {
    LoopState(EventLoop loop, ShardResolver shards) {
      this(loop, shards, new RecordReader(new KafkaDecompressor()), new SearchQueue(loop));
    }
  }

  /**
   * The committed offsets that a partition's earliest offset must cover. Some clients reset a lower
   * one before they fetch, and so would skip records that are in the log.
   *
   * @param lowestOffset the earliest offset while no record is deleted
   * @param positions ascending: a child's base, and the groups' if a restore has skipped offsets
   */
  private record GroupOffsets(long baseOffset, long lowestOffset, List<Long> positions) {
    /** A position in the gap of a restore has missed no record, even if retention has passed it. */
    long findEarliestOffset(Replica replica, long startOffset) {
      long offset =
          positions.stream()
              .filter(position -> position < startOffset)
              .filter(position -> replica.skipRestoreGap(position) >= startOffset)
              .findFirst()
              .orElse(startOffset);
      return offset <= baseOffset ? Math.min(offset, lowestOffset) : offset;
    }
  }

  private final EventLoop loop;
  private final ClusterView cluster;
  private final ShardLoops<LoopState> shardLoops;
  private final ErrorCounter errors;

  public ListOffsetsHandler(
      EventLoop loop, ClusterView cluster, ShardLoops<ShardResolver> shards, ErrorCounter errors) {
    this.loop = loop;
    this.cluster = cluster;
    this.shardLoops =
        shards.mapComponents(resolver -> new LoopState(resolver.getEnvironment().loop(), resolver));
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        ListOffsetsRequestData.class, 7, ApiKeys.LIST_OFFSETS, this::handleListOffsets);
  }

  /** A child's earliest offset must cover a waiting offset that another node has just stored. */
  private void handleListOffsets(KafkaRequest request, ListOffsetsRequestData body) {
    boolean needsGroups =
        body.topics().stream()
            .anyMatch(
                topic ->
                    topic.partitions().stream()
                        .anyMatch(query -> findSplitStream(topic, query) != null));
    if (needsGroups && cluster.getClient().isControllerReachable()) {
      cluster.synchronizeMetadata(_ -> listOffsets(request, body));
    } else {
      listOffsets(request, body);
    }
  }

  /** Returns null unless {@code query} asks for the earliest offset of a split's child. */
  private @Nullable StreamInfo findSplitStream(ListOffsetsTopic topic, ListOffsetsPartition query) {
    StreamInfo stream =
        query.timestamp() == EARLIEST_TIMESTAMP
            ? cluster.getMetadata().getStreamByName(topic.name())
            : null;
    return stream == null || stream.getRouting().findParent(query.partitionIndex()) == null
        ? null
        : stream;
  }

  /** Returns null unless {@code query} asks for an earliest offset that depends on the groups. */
  private @Nullable GroupOffsets captureGroupOffsets(ShardId shardId, ListOffsetsPartition query) {
    StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
    if (query.timestamp() != EARLIEST_TIMESTAMP || stream == null) {
      return null;
    }
    boolean isChild = stream.getRouting().findParent(shardId.index()) != null;
    if (!isChild && stream.gaps().isEmpty()) {
      return null;
    }
    long baseOffset = stream.getBaseOffset(shardId.index()).offset();
    List<GroupInfo> readers =
        stream.gaps().isEmpty() ? List.of() : cluster.getClient().getGroups().listReaders(stream);
    return new GroupOffsets(
        baseOffset,
        isChild ? cluster.findEarliestOffset(stream, shardId.index()) : baseOffset,
        Stream.concat(
                // Only a group that is reset to a child's base waits for the parent.
                isChild ? Stream.of(baseOffset) : Stream.empty(),
                readers.stream()
                    .map(group -> group.offsets().get(shardId))
                    .filter(committed -> committed != null && committed.offset() >= 0)
                    .map(committed -> Math.max(baseOffset, committed.offset())))
            .sorted()
            .toList());
  }

  private void listOffsets(KafkaRequest request, ListOffsetsRequestData body) {
    ListOffsetsResponseData response = new ListOffsetsResponseData();
    ShardTasks<LoopState> tasks = new ShardTasks<>(shardLoops);
    Set<ShardId> seenShards = new HashSet<>();
    boolean isReadCommitted = body.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    for (ListOffsetsTopic topic : body.topics()) {
      ListOffsetsTopicResponse topicResult = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResult);

      for (ListOffsetsPartition query : topic.partitions()) {
        var result = new ListOffsetsPartitionResponse().setPartitionIndex(query.partitionIndex());
        topicResult.partitions().add(result);
        ShardId shardId = cluster.findShardId(topic.name(), query.partitionIndex());
        if (shardId == null) {
          result.setErrorCode(errors.recordError(Errors.UNKNOWN_TOPIC_OR_PARTITION));
        } else if (!seenShards.add(shardId)) {
          result.setErrorCode(errors.recordError(Errors.INVALID_REQUEST));
        } else {
          GroupOffsets groupOffsets = captureGroupOffsets(shardId, query);
          tasks.addTask(
              shardId,
              (state, onDone) -> {
                Lookup lookup =
                    new Lookup(state, request, isReadCommitted, groupOffsets, result, onDone);
                switch (state.shards().resolveShard(shardId, query.currentLeaderEpoch())) {
                  case ShardAccess.Denied denied -> lookup.fail(denied.error());
                  case ShardAccess.Granted granted -> lookup.start(granted, query.timestamp());
                }
              });
        }
      }
    }
    tasks.runTasks(loop, () -> request.respond(response));
  }

  /**
   * The lookup in one partition, on its shard loop. It ends with {@link #succeed} or {@link #fail}.
   */
  private final class Lookup {
    private final KafkaRequest request;
    private final LoopState state;
    private final boolean isReadCommitted;
    private final @Nullable GroupOffsets groupOffsets;
    private final Runnable onDone;
    private final ListOffsetsPartitionResponse result;
    private int deletionPollCount;

    Lookup(
        LoopState state,
        KafkaRequest request,
        boolean isReadCommitted,
        @Nullable GroupOffsets groupOffsets,
        ListOffsetsPartitionResponse result,
        Runnable onDone) {
      this.state = state;
      this.isReadCommitted = isReadCommitted;
      this.groupOffsets = groupOffsets;
      this.request = request;
      this.result = result;
      this.onDone = onDone;
    }

    void start(ShardAccess.Granted access, long timestamp) {
      Replica replica = access.replica();
      if (timestamp != LATEST_TIMESTAMP && replica.getPendingLogStartOffset() > 0) {
        restartAfterDeletion(access, timestamp);
      } else if (timestamp == EARLIEST_TIMESTAMP && !replica.isStateCurrent()) {
        // The replay may still raise the log start, or find compacted records below it.
        fail(Errors.LEADER_NOT_AVAILABLE);
      } else if (timestamp == EARLIEST_TIMESTAMP) {
        long startOffset = access.getRecords().getStartOffset();
        succeed(
            groupOffsets == null
                ? startOffset
                : groupOffsets.findEarliestOffset(replica, startOffset),
            -1,
            ShardResolver.NO_EPOCH);
      } else if (timestamp == LATEST_TIMESTAMP) {
        confirmLeadership(
            access, () -> succeed(getEndOffset(access), -1, replica.getLeaderEpoch()));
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
      state
          .loop()
          .schedule(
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
      state
          .searches()
          .addSearch(
              onEnd ->
                  request.checkClosed(
                      state.loop(),
                      isAbandoned -> {
                        if (isAbandoned) {
                          onEnd.run();
                        } else if (!isStillGranted(access)) {
                          callback.accept(new TimestampSearch.Unavailable());
                          onEnd.run();
                        } else {
                          new TimestampSearch(
                                  access.getRecords(),
                                  state.reader(),
                                  timestamp,
                                  callback.andThen(_ -> onEnd.run()))
                              .start();
                        }
                      }));
    }

    private long getEndOffset(ShardAccess.Granted access) {
      return (isReadCommitted ? VisibleRecords.ofCommitted(access.replica()) : access.getRecords())
          .getEndOffset();
    }

    private boolean isStillGranted(ShardAccess.Granted access) {
      ShardId shardId = access.replica().getShardId();

      return access.equals(state.shards().resolveShard(shardId, ShardResolver.NO_EPOCH));
    }

    private void completeSearch(ShardAccess.Granted access, TimestampSearch.Result searchResult) {
      switch (searchResult) {
        case TimestampSearch.Found found when found.offset() < getEndOffset(access) ->
            succeed(found.offset(), found.timestampMillis(), found.leaderEpoch());
        case TimestampSearch.Found _, TimestampSearch.NotFound _ ->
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
      onDone.run();
    }

    void fail(Errors error) {
      result.setErrorCode(errors.recordError(error));
      onDone.run();
    }
  }
}
