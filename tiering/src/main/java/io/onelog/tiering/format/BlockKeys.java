package io.onelog.tiering.format;

import io.onelog.replication.remote.RecordQuery;
import io.onelog.storage.Entry;
import io.onelog.stream.record.RecordReader;
import java.util.Arrays;

/** The key hashes and the bounds of the entries of one block, from which the indexes are built. */
public final class BlockKeys {
  /** Bounds the memory for a highly compressed batch. Further keys make the block match any key. */
  private static final int MAX_KEY_COUNT = 1 << 17;

  private int[] keyHashes = {};
  private int keyCount;
  private boolean hasOverflowed;
  private int entryBytes;
  private int lastEpoch;
  private long lastIndex;
  private long endOffset;
  private long minTimestamp = Long.MAX_VALUE;
  private long maxTimestamp = Entry.NO_TIMESTAMP;

  /**
   * Adds {@code entry}, which follows all others, and reads its records with {@code reader}. A
   * compressed batch may block, so no loop may pass one.
   */
  public void addEntry(Entry entry, RecordReader reader) {
    entryBytes += entry.getLength();
    lastEpoch = entry.getEpoch();
    lastIndex = entry.getIndex();
    endOffset = entry.getEndOffset();
    DecompressionPermits.runTask(entry, () -> addRecords(reader.wrap(entry.sliceRecords())));
    maxTimestamp = Math.max(maxTimestamp, entry.getMaxTimestamp());
  }

  private void addRecords(RecordReader reader) {
    while (reader.next()) {
      minTimestamp = Math.min(minTimestamp, reader.getTimestamp());
      maxTimestamp = Math.max(maxTimestamp, reader.getTimestamp());
      if (!reader.getKey().isNull()) {
        addKeyHash(KeyIndex.hashKey(reader.getKey()));
      }
    }
  }

  /** Adds the entries of {@code next}, which follow all others. */
  public void addBlock(BlockKeys next) {
    entryBytes += next.entryBytes;
    lastEpoch = next.lastEpoch;
    lastIndex = next.lastIndex;
    endOffset = next.endOffset;
    minTimestamp = Math.min(minTimestamp, next.minTimestamp);
    maxTimestamp = Math.max(maxTimestamp, next.maxTimestamp);
    hasOverflowed |= next.hasOverflowed;
    for (int index = 0; index < next.keyCount; index++) {
      addKeyHash(next.keyHashes[index]);
    }
  }

  /** Returns false only if the block has no record that {@code query} selects. */
  public boolean mayMatch(RecordQuery query) {
    if (!query.overlapsTimestamps(minTimestamp, maxTimestamp)) {
      return false;
    }
    boolean mayHaveKey = !query.hasKey() || hasOverflowed;
    for (int index = 0; index < keyCount && !mayHaveKey; index++) {
      mayHaveKey = keyHashes[index] == query.keyHash();
    }
    return mayHaveKey;
  }

  public int getKeyCount() {
    return keyCount;
  }

  public int getEntryBytes() {
    return entryBytes;
  }

  public int getLastEpoch() {
    return lastEpoch;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  long getMinTimestamp() {
    return minTimestamp;
  }

  int getKeyHash(int index) {
    return keyHashes[index];
  }

  boolean hasOverflowed() {
    return hasOverflowed;
  }

  ObjectFooter.Block describeBlock(Section section) {
    return new ObjectFooter.Block(
        lastIndex, endOffset, minTimestamp, maxTimestamp, entryBytes, section);
  }

  private void addKeyHash(int keyHash) {
    if (keyCount > 0 && keyHashes[keyCount - 1] == keyHash) {
      return;
    }
    if (keyCount == MAX_KEY_COUNT) {
      hasOverflowed = true;
      return;
    }
    if (keyCount == keyHashes.length) {
      keyHashes = Arrays.copyOf(keyHashes, Math.max(16, 2 * keyCount));
    }
    keyHashes[keyCount++] = keyHash;
  }
}
