package io.onelog.session.server.routing;

import io.onelog.session.server.protocol.Poll;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Batches requests for the commit offsets of all shards of one stream. A request that arrives while
 * offsets are being collected waits for the next batch, since those offsets may predate it.
 *
 * <p>A shard that lets a batch time out is <em>unavailable</em> until it confirms an offset. No
 * batch waits for it meanwhile.
 */
final class BarrierQueue {

  private final long timeoutTickCount;
  private final IntToLongFunction announcedOffsets;
  private final BitSet unavailableShards = new BitSet();
  private List<Consumer<long[]>> running = List.of();
  private List<Consumer<long[]>> waiting = new ArrayList<>();
  private long[] offsets = {};
  private int shardCount;

  /** The age of the running batch. Ticks, unlike time, do not pass while this node is paused. */
  private int tickCount;

  /**
   * Creates a queue that takes the offset of an unavailable shard from {@code announcedOffsets}.
   */
  BarrierQueue(long timeoutTickCount, IntToLongFunction announcedOffsets) {

    this.timeoutTickCount = timeoutTickCount;
    this.announcedOffsets = announcedOffsets;
  }

  /** The running batch also waits for added shards. */
  void setShardCount(int count) {
    if (count != shardCount) {
      offsets = Arrays.copyOf(offsets, count);
      Arrays.fill(offsets, Math.min(shardCount, count), count, Poll.NO_OFFSET);
      shardCount = count;
    }
  }

  void addRequest(Consumer<long[]> callback) {
    waiting.add(callback);
  }

  boolean isBatchDue() {
    return running.isEmpty() && !waiting.isEmpty();
  }

  /** Starts a batch if one is due, and returns whether it did. */
  boolean startBatch() {
    if (!isBatchDue()) {
      return false;
    }
    running = waiting;
    waiting = new ArrayList<>();
    offsets = new long[shardCount];
    Arrays.fill(offsets, Poll.NO_OFFSET);
    tickCount = 0;
    return true;
  }

  boolean needsOffset(int shardIndex) {
    return !running.isEmpty()
        && offsets[shardIndex] == Poll.NO_OFFSET
        && !isUnavailable(shardIndex);
  }

  boolean isUnavailable(int shardIndex) {
    return unavailableShards.get(shardIndex);
  }

  int[] listUnavailableShards() {
    return unavailableShards.stream().toArray();
  }

  /**
   * Records the answer, or {@link Poll#NO_OFFSET}, to a poll that was sent after {@link
   * #startBatch}.
   */
  void setOffset(int shardIndex, long offset) {
    if (offset != Poll.NO_OFFSET) {
      unavailableShards.clear(shardIndex);
    }
    if (needsOffset(shardIndex)) {
      offsets[shardIndex] = offset;
    }
  }

  /** Counts a tick, and returns whether that has timed out the running batch. */
  boolean countTick() {
    if (running.isEmpty() || ++tickCount <= timeoutTickCount) {
      return false;
    }
    IntStream.range(0, shardCount).filter(this::needsOffset).forEach(unavailableShards::set);
    return true;
  }

  /** Completes the running batch if it has the offset of every available shard. */
  void completeBatchIfReady() {
    if (!running.isEmpty() && IntStream.range(0, shardCount).noneMatch(this::needsOffset)) {
      unavailableShards.stream()
          .forEach(index -> offsets[index] = announcedOffsets.applyAsLong(index));
      completeBatch();
    }
  }

  /** Completes every request with offset 0, because the stream no longer exists. */
  void completeAllRequests() {
    do {
      offsets = new long[shardCount];
      completeBatch();
    } while (startBatch());
  }

  private void completeBatch() {
    List<Consumer<long[]>> completed = running;
    long[] completedOffsets = offsets;
    running = List.of();
    completed.forEach(callback -> callback.accept(completedOffsets));
  }
}
