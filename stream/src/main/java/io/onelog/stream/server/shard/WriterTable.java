package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.SequenceList;
import java.util.Arrays;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * What a shard knows of the latest epoch of each gateway and session shard that writes to it. The
 * getters take the result of {@link #findRow}.
 */
final class WriterTable {
  private static final int EPOCH = 0;
  private static final int END_SEQUENCE = 1;

  /** 1 if the writer has an entry in {@link #rejectionsByWriterId}, which few have. */
  private static final int HAS_REJECTIONS = 2;

  private record Rejections(SequenceList fenced, SequenceList refused) {
    static final Rejections NONE = new Rejections(SequenceList.EMPTY, SequenceList.EMPTY);
  }

  private final LongRowTable rows = new LongRowTable(3);
  private final Long2ObjectHashMap<Rejections> rejectionsByWriterId = new Long2ObjectHashMap<>();

  /**
   * Returns the row of {@code writerId}, valid until the next change, or {@link
   * LongRowTable#NO_ROW}.
   */
  int findRow(long writerId) {
    return rows.findRow(writerId);
  }

  long getEpoch(int row) {
    return rows.getValue(row, EPOCH);
  }

  /** Returns the sequence of the next new operation. */
  long getEndSequence(int row) {
    return rows.getValue(row, END_SEQUENCE);
  }

  /**
   * Returns the fenced operations whose outcome the writer has not confirmed, so that a resend gets
   * the original outcome even after the session has been closed.
   */
  SequenceList getFenced(int row) {
    return getRejections(row).fenced();
  }

  /** Likewise returns the retained publishes above the quota, and the probes of held packet ids. */
  SequenceList getRefused(int row) {
    return getRejections(row).refused();
  }

  void putWriter(
      long writerId, long epoch, long endSequence, SequenceList fenced, SequenceList refused) {
    int row = rows.addRow(writerId);
    boolean hasRejections = !fenced.isEmpty() || !refused.isEmpty();
    if (hasRejections) {
      rejectionsByWriterId.put(writerId, new Rejections(fenced, refused));
    } else if (rows.getValue(row, HAS_REJECTIONS) != 0) {
      rejectionsByWriterId.remove(writerId);
    }
    rows.setValue(row, EPOCH, epoch);
    rows.setValue(row, END_SEQUENCE, endSequence);
    rows.setValue(row, HAS_REJECTIONS, hasRejections ? 1 : 0);
  }

  /** Appends the changes that rebuild this table, by ascending writer id. */
  void writeSnapshot(WireWriter log) {
    for (long writerId : Arrays.stream(rows.copyKeys()).sorted().toArray()) {
      int row = findRow(writerId);
      StateChanges.writeWriter(
          writerId, getEpoch(row), getEndSequence(row), getFenced(row), getRefused(row), log);
    }
  }

  private Rejections getRejections(int row) {
    return rows.getValue(row, HAS_REJECTIONS) == 0
        ? Rejections.NONE
        : rejectionsByWriterId.getOrDefault(rows.getKey(row), Rejections.NONE);
  }
}
