package io.onelog.stream.client;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The encoded operations of one channel that have no outcome yet, with their listeners. Bytes are
 * contiguous, so a shard batch is one range; a position counts all bytes ever appended.
 */
final class OperationBuffer {
  private static final int INITIAL_SLOT_COUNT = 4;

  /** There is a buffer for each shard, and no budget counts an empty one. */
  private static final int MAX_IDLE_BYTES = 64 << 10;

  private WireWriter bytes = new WireWriter(0);
  private long basePosition;
  private long firstPosition;
  private long firstSequence;
  private long endSequence;

  // Rings of equal power-of-two length, indexed by sequence.
  private long[] endPositions = new long[INITIAL_SLOT_COUNT];
  private int[] tokens = new int[INITIAL_SLOT_COUNT];
  private @Nullable PublishListener[] listeners = new PublishListener[INITIAL_SLOT_COUNT];

  /** Returns the output for the next operation, which {@link #finishOperation} adds. */
  WireWriter startOperation() {
    int completedBytes = (int) (firstPosition - basePosition);
    int liveBytes = getSizeBytes();
    if (completedBytes > 0 && completedBytes >= 2L * liveBytes) {
      byte[] array = bytes.reserve(0).array();
      System.arraycopy(array, completedBytes, array, 0, liveBytes);
      bytes.truncate(liveBytes);
      basePosition = firstPosition;
    }
    return bytes;
  }

  void finishOperation(PublishListener listener, int token) {
    if (endSequence - firstSequence == tokens.length) {
      resizeRings(2 * tokens.length);
    }
    int slot = getSlot(endSequence++);
    endPositions[slot] = basePosition + bytes.getSize();
    tokens[slot] = token;
    listeners[slot] = listener;
  }

  /** Removes the oldest operation, then calls its listener, which may add operations. */
  void completeFirst(PublishOutcome outcome) {
    int slot = getSlot(firstSequence++);
    firstPosition = endPositions[slot];
    PublishListener listener = requireNonNull(listeners[slot]);
    int token = tokens[slot];
    listeners[slot] = null;
    if (isEmpty() && bytes.reserve(0).capacity() > MAX_IDLE_BYTES) {
      shrink();
    }
    listener.onComplete(token, outcome);
  }

  boolean isEmpty() {
    return firstSequence == endSequence;
  }

  long getFirstSequence() {
    return firstSequence;
  }

  long getEndSequence() {
    return endSequence;
  }

  int getSizeBytes() {
    return getBytesBefore(endSequence);
  }

  /** Returns the size of the operations below {@code sequence}. */
  int getBytesBefore(long sequence) {
    return (int) (getPosition(sequence) - firstPosition);
  }

  /**
   * Returns the end of the longest run from {@code start} within {@code maxBytes}; at least one.
   */
  long findRunEnd(long start, int maxBytes) {
    long limitPosition = getPosition(start) + maxBytes;
    long end = start + 1;
    while (end < endSequence && endPositions[getSlot(end)] <= limitPosition) {
      end++;
    }
    return end;
  }

  /** Returns a view of the operations from sequence {@code start} up to {@code end}. */
  ByteBuffer sliceRun(long start, long end) {
    long position = getPosition(start);
    return bytes
        .reserve(0)
        .slice((int) (position - basePosition), (int) (getPosition(end) - position));
  }

  /** Frees the memory that a burst needed. The buffer must be empty. */
  void shrink() {
    if (tokens.length > INITIAL_SLOT_COUNT) {
      resizeRings(INITIAL_SLOT_COUNT);
    }
    if (bytes.reserve(0).capacity() > 0) {
      bytes = new WireWriter(0);
      basePosition = firstPosition;
    }
  }

  private long getPosition(long sequence) {
    return sequence == firstSequence ? firstPosition : endPositions[getSlot(sequence - 1)];
  }

  private int getSlot(long sequence) {
    return (int) sequence & (tokens.length - 1);
  }

  private void resizeRings(int slotCount) {
    long[] newEndPositions = new long[slotCount];
    int[] newTokens = new int[slotCount];
    @Nullable PublishListener[] newListeners = new PublishListener[slotCount];
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      int slot = getSlot(sequence);
      int newSlot = (int) sequence & (slotCount - 1);
      newEndPositions[newSlot] = endPositions[slot];
      newTokens[newSlot] = tokens[slot];
      newListeners[newSlot] = listeners[slot];
    }
    endPositions = newEndPositions;
    tokens = newTokens;
    listeners = newListeners;
  }
}
