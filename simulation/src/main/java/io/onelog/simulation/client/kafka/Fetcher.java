package io.onelog.simulation.client.kafka;

import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.Records;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Reads assigned partitions. After a leader change it checks for truncation, as in KIP-320. */
final class Fetcher {
  /** The position that stands for the log's start, which is looked up first. */
  static final long LOG_START = -1;

  private static final int FETCH_VERSION = 12;
  private static final int MAX_WAIT_MS = 500;
  private static final int NO_EPOCH = -1;

  private static final class Cursor {
    final TopicPartition partition;
    long position;
    int lastBatchEpoch = NO_EPOCH;
    int validatedEpoch = NO_EPOCH;
    boolean isBusy;

    /** The follower that the leader has named (KIP-392), until an error or a new leader epoch. */
    int preferredNodeId = ShardInfo.NO_NODE;

    /** The committed end of the log when the latest Fetch was sent. */
    long knownEndOffset;

    Cursor(TopicPartition partition, long position) {
      this.partition = partition;
      this.position = position;
    }
  }

  private final ClientContext context;
  private final Brokers brokers;
  private final OffsetQueries queries;
  private final Consumer<Event.ConsumerReset> onOutOfRange;
  private final int maxPartitionBytes;
  private final Map<TopicPartition, Cursor> cursors = new LinkedHashMap<>();
  private final Set<Integer> fetchingNodeIds = new HashSet<>();
  private boolean isRetryScheduled;
  private boolean hasSeenEndOfLog;

  /**
   * {@code onOutOfRange} is called when a partition is given up because its position is not in the
   * log.
   */
  Fetcher(ClientContext context, Brokers brokers, Consumer<Event.ConsumerReset> onOutOfRange) {
    this.onOutOfRange = onOutOfRange;
    this.context = context;
    this.brokers = brokers;
    this.queries = new OffsetQueries(brokers);
    this.maxPartitionBytes = Draws.drawValue(context.getRandom(), 500, 1 << 20);
  }

  /** Replaces the assignment. Responses for the previous one are discarded. */
  void assignPartitions(Map<TopicPartition, Long> positions) {
    cursors.clear();
    positions.forEach(
        (partition, position) -> cursors.put(partition, new Cursor(partition, position)));
    sendRequests();
  }

  /** Returns the positions that are known. */
  Map<TopicPartition, Long> getPositions() {
    Map<TopicPartition, Long> positions = new LinkedHashMap<>();
    cursors.forEach((partition, cursor) -> positions.put(partition, cursor.position));
    positions.values().removeIf(position -> position == LOG_START);
    return positions;
  }

  boolean hasSeenEndOfLog() {
    return hasSeenEndOfLog;
  }

  private void sendRequests() {
    Map<Integer, List<Cursor>> cursorsByLeader = new TreeMap<>();
    for (Cursor cursor : cursors.values()) {
      Brokers.Leader leader = cursor.isBusy ? null : brokers.findLeader(cursor.partition);
      if (leader == null && !cursor.isBusy) {
        scheduleRetry();
      } else if (leader != null) {
        if (cursor.validatedEpoch != leader.epoch()) {
          cursor.preferredNodeId = ShardInfo.NO_NODE;
        }
        int nodeId =
            cursor.preferredNodeId == ShardInfo.NO_NODE ? leader.nodeId() : cursor.preferredNodeId;
        if (!fetchingNodeIds.contains(nodeId) && prepareFetch(cursor, leader)) {
          cursorsByLeader.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(cursor);
        }
      }
    }
    cursorsByLeader.forEach(this::sendFetch);
  }

  /**
   * Returns whether the position is valid for {@code leader}, and otherwise starts to make it so.
   */
  private boolean prepareFetch(Cursor cursor, Brokers.Leader leader) {
    cursor.isBusy = true;
    if (cursor.position == LOG_START) {
      queries.listOffset(
          cursor.partition,
          leader,
          OffsetQueries.EARLIEST,
          offset -> {
            cursor.position = offset;
            releaseCursor(cursor);
          },
          () -> backOff(cursor));
      return false;
    }
    if (cursor.lastBatchEpoch != NO_EPOCH && cursor.validatedEpoch != leader.epoch()) {
      queries.findEpochEnd(
          cursor.partition,
          leader,
          cursor.lastBatchEpoch,
          endOffset -> onEpochEnd(cursor, leader, endOffset),
          () -> backOff(cursor));
      return false;
    }
    cursor.validatedEpoch = leader.epoch();
    return true;
  }

  private void onEpochEnd(Cursor cursor, Brokers.Leader leader, long endOffset) {
    if (endOffset < cursor.position) {
      context.recordEvent(
          createReset(
              cursor,
              "epoch=" + cursor.lastBatchEpoch + " ends at offset=" + endOffset + " on " + leader));
    }
    cursor.validatedEpoch = leader.epoch();
    releaseCursor(cursor);
  }

  private void sendFetch(int nodeId, List<Cursor> requested) {
    FetchRequestData request =
        new FetchRequestData()
            .setMaxWaitMs(MAX_WAIT_MS)
            .setMinBytes(1)
            .setRackId(context.location().getClientRack());
    Map<String, FetchRequestData.FetchTopic> topics = new TreeMap<>();
    for (Cursor cursor : requested) {
      cursor.knownEndOffset = context.history().getEndOffset(cursor.partition);
      topics
          .computeIfAbsent(
              cursor.partition.topic(), name -> new FetchRequestData.FetchTopic().setTopic(name))
          .partitions()
          .add(
              new FetchRequestData.FetchPartition()
                  .setPartition(cursor.partition.partition())
                  .setCurrentLeaderEpoch(cursor.validatedEpoch)
                  .setFetchOffset(cursor.position)
                  .setPartitionMaxBytes(maxPartitionBytes));
    }
    fetchingNodeIds.add(nodeId);
    brokers.sendRequest(
        nodeId,
        request.setTopics(List.copyOf(topics.values())),
        FETCH_VERSION,
        FetchResponseData.class,
        response -> onFetchResponse(nodeId, requested, response),
        () -> {
          fetchingNodeIds.remove(nodeId);
          brokers.refreshMetadata();
          requested.forEach(this::backOff);
        });
  }

  private void onFetchResponse(int nodeId, List<Cursor> requested, FetchResponseData response) {
    fetchingNodeIds.remove(nodeId);
    requested.forEach(cursor -> cursor.isBusy = false);
    for (var topic : response.responses()) {
      for (var result : topic.partitions()) {
        Cursor cursor = cursors.get(new TopicPartition(topic.topic(), result.partitionIndex()));
        if (cursor != null && requested.contains(cursor)) {
          consumeResult(nodeId, cursor, result);
        }
      }
    }
    sendRequests();
  }

  private void consumeResult(int nodeId, Cursor cursor, FetchResponseData.PartitionData result) {
    hasSeenEndOfLog |= result.highWatermark() >= 0;
    Errors error = Errors.forCode(result.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE) {
      cursor.isBusy = true;
      onOutOfRange.accept(createReset(cursor, "out of range on node " + nodeId));
    } else if (error != Errors.NONE) {
      brokers.requireRetriable(error, "a fetch");
      brokers.refreshMetadata();
      backOff(cursor);
    } else if (result.preferredReadReplica() != ShardInfo.NO_NODE) {
      context.coverage().increment("kafka.fetch_redirected_to_follower");
      cursor.preferredNodeId = result.preferredReadReplica();
    } else if (result.records() instanceof MemoryRecords records) {
      if (result.highWatermark() == cursor.position) {
        context.recordEvent(
            new Event.LatestOffsetListed(cursor.partition, cursor.position, cursor.knownEndOffset));
      }
      for (Records.Item item :
          Records.readRecords(context.history(), context.name(), cursor.partition, records)) {
        if (item.offset() >= cursor.position) {
          context.recordEvent(
              new Event.Consumed(context.name(), cursor.partition, cursor.position, item.offset()));
          cursor.position = item.offset() + 1;
          cursor.lastBatchEpoch = item.leaderEpoch();
        }
      }
    }
  }

  private Event.ConsumerReset createReset(Cursor cursor, String reason) {
    return new Event.ConsumerReset(context.name(), cursor.partition, cursor.position, reason);
  }

  private void backOff(Cursor cursor) {
    cursor.preferredNodeId = ShardInfo.NO_NODE;
    cursor.isBusy = true;
    brokers.scheduleRetry(() -> releaseCursor(cursor));
  }

  private void releaseCursor(Cursor cursor) {
    cursor.isBusy = false;
    sendRequests();
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      brokers.scheduleRetry(
          () -> {
            isRetryScheduled = false;
            sendRequests();
          });
    }
  }
}
