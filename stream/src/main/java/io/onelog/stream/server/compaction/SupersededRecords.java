package io.onelog.stream.server.compaction;

import io.onelog.stream.record.RecordReader;
import java.util.BitSet;

/**
 * Finds the records of a pass whose key occurs again, with a table of bounded size and one bit per
 * record. The keys are divided into ranges of fingerprints that each fit the table. For each range
 * the caller passes all <em>new</em> records in order, and then all <em>old</em> ones, which an
 * earlier pass has kept and whose keys are distinct.
 */
final class SupersededRecords {
  /** The load that the next range aims at, which leaves room for chance. */
  private static final double TARGET_LOAD = 0.9;

  private final long firstNewOffset;
  private final int newRecordCount;
  private final KeyTable keys;
  private final BitSet supersededNewRecords = new BitSet();
  private final BitSet supersededOldRecords = new BitSet();
  private long rangeStart;
  private long rangeEnd = KeyTable.FINGERPRINT_COUNT;

  SupersededRecords(long firstNewOffset, int newRecordCount, int maxKeyBytes, long salt) {
    this.firstNewOffset = firstNewOffset;
    this.newRecordCount = newRecordCount;
    keys = new KeyTable(Math.clamp(maxKeyBytes / KeyTable.BYTES_PER_KEY, 1, newRecordCount), salt);
  }

  /** Returns false if the table is full. The range is then narrower, and must be started again. */
  boolean addNewRecord(RecordReader record) {
    if (!selectKeyInRange(record)) {
      return true;
    }
    int index = (int) (record.getOffset() - firstNewOffset);
    int formerIndex = keys.putIndex(index);
    if (formerIndex == KeyTable.TABLE_FULL) {
      startRange(rangeStart, TARGET_LOAD * index / newRecordCount);
      return false;
    }
    if (formerIndex != KeyTable.NO_INDEX) {
      supersededNewRecords.set(formerIndex);
    }
    return true;
  }

  /** Takes the old record that is preceded by {@code index} others. */
  void addOldRecord(RecordReader record, int index) {
    if (isOldRecordSuperseded(record, index)) {
      supersededOldRecords.set(index);
    }
  }

  /** Returns whether every key has been covered, so that the old records need not be added. */
  boolean isLastRange() {
    return rangeEnd == KeyTable.FINGERPRINT_COUNT;
  }

  void startNextRange() {
    startRange(rangeEnd, TARGET_LOAD / Math.max(keys.getLoad(), Double.MIN_NORMAL));
  }

  boolean isNewRecordSuperseded(long offset) {
    return supersededNewRecords.get((int) (offset - firstNewOffset));
  }

  boolean isOldRecordSuperseded(RecordReader record, int index) {
    return supersededOldRecords.get(index)
        || (selectKeyInRange(record) && keys.getIndex() != KeyTable.NO_INDEX);
  }

  /** A record without a key was written before the stream became compacted, and is in no range. */
  private boolean selectKeyInRange(RecordReader record) {
    if (record.getKey().isNull()) {
      return false;
    }
    long fingerprint = keys.selectKey(record.getKey());
    return fingerprint >= rangeStart && fingerprint < rangeEnd;
  }

  /** Starts a range whose width is that of the current one times {@code factor}. */
  private void startRange(long start, double factor) {
    long width =
        Math.clamp(
            (long) ((rangeEnd - rangeStart) * factor), 1, KeyTable.FINGERPRINT_COUNT - start);
    rangeStart = start;
    rangeEnd = start + width;
    keys.clear();
  }
}
