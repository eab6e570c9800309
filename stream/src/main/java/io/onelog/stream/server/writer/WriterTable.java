package io.onelog.stream.server.writer;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.LongRowTable;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.util.Arrays;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * What a shard knows of the latest epoch of each gateway and session shard that writes to it. The
 * getters take the result of {@link #findRow}.
 *
 * <pre>
 * 80 WRITER  writerId, epoch, endSequence, RejectionList
 * </pre>
 */
public final class WriterTable implements StatePart {
  public static final byte WRITER = 80;

  private static final int EPOCH = 0;
  private static final int END_SEQUENCE = 1;

  /** 1 if the writer has an entry in {@link #rejectionsByWriterId}, which few have. */
  private static final int HAS_REJECTIONS = 2;

  private static final int CONFIRMED_SEQUENCE = 3;

  private final LongRowTable rows = new LongRowTable(4);
  private final Long2ObjectHashMap<RejectionList> rejectionsByWriterId = new Long2ObjectHashMap<>();
  private final ChangeDispatcher changes;

  public WriterTable(ChangeDispatcher changes) {
    this.changes = changes;
  }

  /**
   * Returns the row of {@code writerId}, valid until the next change, or {@link
   * LongRowTable#NO_ROW}.
   */
  public int findRow(long writerId) {
    return rows.findRow(writerId);
  }

  public boolean isEmpty() {
    return rows.copyKeys().length == 0;
  }

  /** Returns the ids of all writers, in ascending order. */
  public long[] listWriterIds() {
    return Arrays.stream(rows.copyKeys()).sorted().toArray();
  }

  public long getEpoch(int row) {
    return rows.getValue(row, EPOCH);
  }

  /** Returns the sequence of the next new operation. */
  public long getEndSequence(int row) {
    return rows.getValue(row, END_SEQUENCE);
  }

  /**
   * Returns the rejections that the writer has not confirmed, so that a resend gets the original
   * status even after the session has been closed.
   */
  public RejectionList getRejections(int row) {
    return rows.getValue(row, HAS_REJECTIONS) == 0
        ? RejectionList.EMPTY
        : rejectionsByWriterId.getOrDefault(rows.getKey(row), RejectionList.EMPTY);
  }

  /** See {@link ConfirmationPart}. */
  public long getConfirmedSequence(int row) {
    return rows.getValue(row, CONFIRMED_SEQUENCE);
  }

  void setConfirmedSequence(long writerId, long sequence) {
    rows.setValue(rows.addRow(writerId), CONFIRMED_SEQUENCE, sequence);
  }

  public void putWriter(
      long writerId, long epoch, long endSequence, RejectionList rejections, WireWriter log) {
    changes.logAndApply(
        writeWriter(writerId, epoch, endSequence, rejections, changes.clearScratch()), log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {WRITER};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    applyWriter(
        id, input.readUnsignedVarint(), input.readUnsignedVarint(), RejectionList.read(input));
    return false;
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  private void applyWriter(long writerId, long epoch, long endSequence, RejectionList rejections) {
    int row = rows.addRow(writerId);
    boolean hasRejections = !rejections.isEmpty();
    if (hasRejections) {
      rejectionsByWriterId.put(writerId, rejections);
    } else if (rows.getValue(row, HAS_REJECTIONS) != 0) {
      rejectionsByWriterId.remove(writerId);
    }
    if (rows.getValue(row, EPOCH) != epoch) {
      rows.setValue(row, EPOCH, epoch);
      rows.setValue(row, CONFIRMED_SEQUENCE, 0);
    }
    rows.setValue(row, END_SEQUENCE, endSequence);
    rows.setValue(row, HAS_REJECTIONS, hasRejections ? 1 : 0);
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    for (long writerId : listWriterIds()) {
      int row = findRow(writerId);
      writeWriter(writerId, getEpoch(row), getEndSequence(row), getRejections(row), log);
    }
  }

  private static WireWriter writeWriter(
      long writerId, long epoch, long endSequence, RejectionList rejections, WireWriter log) {

    StateChanges.startChange(WRITER, writerId, log)
        .writeUnsignedVarint(epoch)
        .writeUnsignedVarint(endSequence);
    rejections.write(log);
    return log;
  }
}
