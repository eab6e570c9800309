package io.onelog.session.routing;

import io.onelog.session.protocol.Poll;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Batches requests for the commit offsets of all shards of one stream. A request that arrives while
 * offsets are being collected waits for the next batch, since those offsets may predate it.
 */
final class BarrierQueue {
  private final int shardCount;
  private List<Consumer<long[]>> running = List.of();
  private List<Consumer<long[]>> waiting = new ArrayList<>();
  private long[] offsets = {};

  BarrierQueue(int shardCount) {
    this.shardCount = shardCount;
  }

  void addRequest(Consumer<long[]> callback) {
    waiting.add(callback);
  }

  /** Starts a batch if one is due, and returns whether it did. */
  boolean startBatch() {
    if (!running.isEmpty() || waiting.isEmpty()) {
      return false;
    }
    running = waiting;
    waiting = new ArrayList<>();
    offsets = new long[shardCount];
    Arrays.fill(offsets, Poll.NO_OFFSET);
    return true;
  }

  boolean needsOffset(int shardIndex) {
    return !running.isEmpty() && offsets[shardIndex] == Poll.NO_OFFSET;
  }

  /** Records an offset from a poll that was sent after {@link #startBatch}. */
  void setOffset(int shardIndex, long offset) {
    if (needsOffset(shardIndex)) {
      offsets[shardIndex] = offset;
    }
  }

  /** Completes the running batch if it has the offset of every shard. */
  void completeBatchIfReady() {
    if (!running.isEmpty() && Arrays.stream(offsets).allMatch(offset -> offset != Poll.NO_OFFSET)) {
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
