package io.onelog.stream.client;

import static io.onelog.core.codec.ClusterVersion.V3;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.WriteOperation;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The encoded operations of all channels of one writer that have no outcome yet.
 *
 * <p>Their bytes are appended to one buffer, whatever their shards, so the processor prefetches the
 * memory of the next one. An operation is named by a <em>slot</em>, which does not change when
 * compaction moves its bytes. A stalled shard therefore retains only its own operations.
 */
final class OperationStore {
  static final int NO_SLOT = -1;

  /** Fewer completed bytes are not worth moving the others. */
  private static final int MIN_COMPACTED_BYTES = 256 << 10;

  /** No budget counts unused capacity, so a larger buffer is freed once it is mostly unused. */
  private static final int MAX_IDLE_BYTES = 4 << 20;

  private static final int MIN_SLOT_COUNT = 4;

  // The fields of a slot.
  private static final int START = 0;
  private static final int LENGTH = 1;
  private static final int TOKEN = 2;
  private static final int NEXT_SLOT = 3;
  private static final int FIELD_COUNT = 4;

  private WireWriter bytes = new WireWriter(0);
  private int liveBytes;
  private long totalBytes;
  private int operationStart;

  private int[] fields = new int[MIN_SLOT_COUNT * FIELD_COUNT];

  /** Null for a free slot. */
  private @Nullable PublishListener[] listeners = new PublishListener[MIN_SLOT_COUNT];

  /** Used by {@link #compactBytes} only. */
  private long[] slotsByStart = new long[MIN_SLOT_COUNT];

  /** The free slots below {@link #slotCount}. */
  private final IntArrayList freeSlots = new IntArrayList();

  private int slotCount;

  int getSizeBytes() {
    return liveBytes;
  }

  /** Returns the size of all operations so far. */
  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the output for the next operation, which {@link #finishOperation} adds. */
  WireWriter startOperation() {
    if (bytes.getSize() - liveBytes
        >= Math.max(liveBytes, Math.max(MIN_COMPACTED_BYTES, fields.length))) {
      compactBytes();
      trimSlots();
    }
    operationStart = bytes.getSize();
    return bytes;
  }

  /** Returns the slot of the new operation. */
  int finishOperation(PublishListener listener, int token) {
    int slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
    if (slot == listeners.length) {
      resizeSlots(2 * slot);
    }
    int length = bytes.getSize() - operationStart;
    liveBytes += length;
    totalBytes += length;
    fields[slot * FIELD_COUNT + START] = operationStart;
    fields[slot * FIELD_COUNT + LENGTH] = length;
    fields[slot * FIELD_COUNT + TOKEN] = token;
    listeners[slot] = listener;
    return slot;
  }

  /** Makes {@code slot} the last of a list, behind {@code previousSlot} or {@link #NO_SLOT}. */
  void linkSlot(int previousSlot, int slot) {
    fields[slot * FIELD_COUNT + NEXT_SLOT] = NO_SLOT;
    if (previousSlot != NO_SLOT) {
      fields[previousSlot * FIELD_COUNT + NEXT_SLOT] = slot;
    }
  }

  int getLength(int slot) {
    return fields[slot * FIELD_COUNT + LENGTH];
  }

  int getNextSlot(int slot) {
    return fields[slot * FIELD_COUNT + NEXT_SLOT];
  }

  PublishListener getListener(int slot) {
    return requireNonNull(listeners[slot]);
  }

  byte getFirstByte(int slot) {
    return bytes.reserve(0).get(getStart(slot));
  }

  /** Returns a view that is valid until the next operation starts. */
  WriteOperation readOperation(int slot) {
    WriteOperation operation = new WriteOperation();
    operation.read(new WireReader(bytes.reserve(0).slice(getStart(slot), getLength(slot))));
    return operation;
  }

  void copyOperation(int slot, WireWriter output) {
    output.writeRaw(bytes.reserve(0), getStart(slot), getLength(slot));
  }

  void setFirstByte(int slot, int value) {
    bytes.reserve(0).put(getStart(slot), (byte) value);
  }

  /** Frees {@code slot}, then calls its listener, which may add operations. */
  void completeOperation(int slot, PublishOutcome outcome) {
    PublishListener listener = getListener(slot);
    int token = fields[slot * FIELD_COUNT + TOKEN];
    freeSlot(slot);
    listener.onComplete(token, outcome);
  }

  /**
   * Replaces the publish in the unlinked {@code slot} by one with {@code body}, and returns its
   * slot.
   */
  @Since(V3)
  int replaceBody(VersionGate versionGate, int slot, byte[] body) {
    versionGate.requireActive(V3, "the move of a publish");
    byte[] header = new byte[getLength(slot) - readOperation(slot).getBody().getLength()];
    bytes.reserve(0).get(getStart(slot), header);
    PublishListener listener = getListener(slot);
    int token = fields[slot * FIELD_COUNT + TOKEN];
    freeSlot(slot);
    WireWriter output = startOperation().writeRaw(header);
    int bodyStart = output.getSize();
    WriteOperation.finishBody(output.writeRaw(body), bodyStart);
    return finishOperation(listener, token);
  }

  private void freeSlot(int slot) {
    listeners[slot] = null;
    freeSlots.pushInt(slot);
    liveBytes -= getLength(slot);
    if (liveBytes == 0) {
      bytes.truncate(0);
      if (bytes.reserve(0).capacity() > MAX_IDLE_BYTES) {
        shrinkIfEmpty();
      }
    }
  }

  /** Frees the memory that a burst needed. */
  void shrinkIfEmpty() {
    if (liveBytes == 0 && bytes.reserve(0).capacity() > 0) {
      bytes = new WireWriter(0);
      trimSlots();
    }
  }

  private int getStart(int slot) {
    return fields[slot * FIELD_COUNT + START];
  }

  /**
   * Moves the operations to the start of the buffer, in ascending order so that none is
   * overwritten.
   */
  private void compactBytes() {
    int liveCount = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      if (listeners[slot] != null) {
        slotsByStart[liveCount++] = (long) getStart(slot) << Integer.SIZE | slot;
      }
    }
    Arrays.sort(slotsByStart, 0, liveCount);
    byte[] source = bytes.reserve(0).array();
    if (source.length > Math.max(MAX_IDLE_BYTES, 8L * liveBytes)) {
      bytes = new WireWriter(2 * liveBytes);
    }
    byte[] target = bytes.reserve(0).array();
    int position = 0;
    for (int index = 0; index < liveCount; index++) {
      int slot = (int) slotsByStart[index];
      System.arraycopy(source, getStart(slot), target, position, getLength(slot));
      fields[slot * FIELD_COUNT + START] = position;
      position += getLength(slot);
    }
    bytes.reserve(0).position(position);
  }

  /** Drops the free slots at the end, and makes the lowest free slot the next one to be used. */
  private void trimSlots() {
    while (slotCount > 0 && listeners[slotCount - 1] == null) {
      slotCount--;
    }
    freeSlots.clear();
    for (int slot = slotCount - 1; slot >= 0; slot--) {
      if (listeners[slot] == null) {
        freeSlots.pushInt(slot);
      }
    }
    if (listeners.length > 16 * Math.max(MIN_SLOT_COUNT, slotCount)) {
      resizeSlots(2 * Math.max(MIN_SLOT_COUNT, slotCount));
      freeSlots.trimToSize();
    }
  }

  private void resizeSlots(int capacity) {
    fields = Arrays.copyOf(fields, capacity * FIELD_COUNT);
    listeners = Arrays.copyOf(listeners, capacity);
    slotsByStart = new long[capacity];
  }
}
