package io.onelog.stream.server.fence;

import static io.onelog.stream.server.state.LongRowTable.NO_ROW;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.LongRowTable;
import io.onelog.stream.server.state.SnapshotEncoder;

/**
 * One generation of {@link ClientFences}. A client id is named by its key and its key suffix. If
 * the key has a row with another suffix, its fence is stored under the next key.
 */
public final class FenceGeneration {
  static final long NO_FENCE = 0;

  /**
   * The suffix of a fence from an earlier release, which applies to every client id with its key.
   */
  public static final long ANY_SUFFIX = 0;

  private static final long RESERVED_KEY = -1;
  private static final int KEY_SUFFIX = 0;
  private static final int MIN_EPOCH = 1;

  private final LongRowTable rows = new LongRowTable(2);
  private int fenceCount;

  int getFenceCount() {
    return fenceCount;
  }

  long getMinEpoch(long clientKey, long keySuffix) {
    int row = rows.findRow(findRowKey(clientKey, keySuffix));
    return row == NO_ROW ? NO_FENCE : rows.getValue(row, MIN_EPOCH);
  }

  void raiseFence(long clientKey, long keySuffix, long minEpoch) {
    long previousEpoch = getMinEpoch(clientKey, keySuffix);
    if (minEpoch > previousEpoch) {
      int row = rows.addRow(findRowKey(clientKey, keySuffix));
      rows.setValue(row, MIN_EPOCH, minEpoch);
      if (previousEpoch == NO_FENCE) {
        rows.setValue(row, KEY_SUFFIX, keySuffix);
        fenceCount++;
      }
    }
  }

  /** {@code floorEpoch} is one that the generation already has, so the fences change no floor. */
  void addToSnapshot(SnapshotEncoder snapshot, long floorEpoch, WireWriter log) {
    long[] keys = rows.copyKeys();
    long[] keySuffixes = rows.copyColumn(KEY_SUFFIX);
    long[] minEpochs = rows.copyColumn(MIN_EPOCH);
    snapshot.addTableEntries(
        keys,
        index ->
            ClientFences.writeClientFence(
                keys[index], keySuffixes[index], minEpochs[index], floorEpoch, log));
  }

  private long findRowKey(long clientKey, long keySuffix) {
    long key = clientKey;
    while (key == RESERVED_KEY || hasOtherSuffix(rows.findRow(key), keySuffix)) {
      key++;
    }
    return key;
  }

  private boolean hasOtherSuffix(int row, long keySuffix) {
    long rowSuffix = row == NO_ROW ? ANY_SUFFIX : rows.getValue(row, KEY_SUFFIX);
    return rowSuffix != ANY_SUFFIX && rowSuffix != keySuffix;
  }
}
