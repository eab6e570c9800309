package io.onelog.stream.server.migration;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.mapping.MessageFingerprint;
import io.onelog.stream.protocol.OperationStatus;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.protocol.SequenceList;
import io.onelog.stream.server.fence.ClientFences;
import io.onelog.stream.server.fence.FenceGeneration;
import io.onelog.stream.server.fence.SessionFenceTable;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedPart;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.ChangeHandler;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.writer.WriterTable;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Converts the changes to writers, fences and retained messages that only earlier releases wrote.
 *
 * <pre>
 *  1 WRITER_FENCED     writerId, epoch, endSequence, SequenceList fenced
 *  4 ID_HELD           sessionId, packetId
 *  9 RETAINED_TABLE    0, then a RetainedSnapshotV1
 * 10 WRITER_REFUSALS   as WRITER_FENCED, then SequenceList refused
 * 14 END_OF_RESENDS    sessionId; it has no effect
 * 15 UNSUFFIXED_FENCE  floorEpoch, minEpoch, int64 clientKey
 * 41 RETAINED_REMOVAL  0, then a RetainedChange.Removal
 * 49 REPLACEMENTS      length, then references to replaced retained messages
 * </pre>
 */
public record LegacyChanges(ChangeDispatcher changes, RetainedPart retained)
    implements ChangeHandler {
  private static final byte WRITER_FENCED = 1;
  private static final byte ID_HELD = 4;
  private static final byte RETAINED_TABLE = 9;
  private static final byte WRITER_REFUSALS = 10;
  private static final byte END_OF_RESENDS = 14;
  public static final byte UNSUFFIXED_FENCE = 15;
  private static final byte RETAINED_REMOVAL = 41;
  private static final byte REPLACEMENTS = 49;
  private static final RecordCodec<RetainedChange.Removal> REMOVAL_CODEC =
      RecordCodec.of(RetainedChange.Removal.class);

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {
      WRITER_FENCED,
      WRITER_REFUSALS,
      END_OF_RESENDS,
      ID_HELD,
      RETAINED_TABLE,
      UNSUFFIXED_FENCE,
      RETAINED_REMOVAL,
      REPLACEMENTS
    };
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    WireWriter discardedLog = new WireWriter(0);
    switch (type) {
      case WRITER_FENCED, WRITER_REFUSALS ->
          changes.logAndApply(convertWriter(id, input, type == WRITER_REFUSALS), discardedLog);
      case END_OF_RESENDS -> {}
      case ID_HELD ->
          changes.logAndApply(
              changes
                  .startChange(SessionFenceTable.MESSAGE_HELD, id)
                  .writeUnsignedVarint(input.readUnsignedVarint())
                  .writeLong(MessageFingerprint.UNKNOWN),
              discardedLog);
      case RETAINED_TABLE -> RetainedSnapshotV1.readSnapshot(input, retained);
      case UNSUFFIXED_FENCE ->
          changes.logAndApply(
              changes
                  .startChange(ClientFences.CLIENT_FENCE, id)
                  .writeUnsignedVarint(input.readUnsignedVarint())
                  .writeLong(input.readLong())
                  .writeLong(FenceGeneration.ANY_SUFFIX),
              discardedLog);
      case RETAINED_REMOVAL -> retained.logChange(REMOVAL_CODEC.read(input), discardedLog);
      case REPLACEMENTS -> input.skip((int) id);
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return true;
  }

  /**
   * The old lists do not tell a held probe from a refused retained publish. No such writer still
   * runs.
   */
  private WireWriter convertWriter(long writerId, WireReader input, boolean hasRefusals) {
    WireWriter change =
        changes
            .startChange(WriterTable.WRITER, writerId)
            .writeUnsignedVarint(input.readUnsignedVarint())
            .writeUnsignedVarint(input.readUnsignedVarint());
    SortedMap<Long, OperationStatus> statuses = new TreeMap<>();
    SequenceList.read(input).forEach(sequence -> statuses.put(sequence, OperationStatus.FENCED));
    if (hasRefusals) {
      SequenceList.read(input)
          .forEach(
              sequence ->
                  statuses.merge(
                      sequence,
                      OperationStatus.RETAINED_QUOTA_EXCEEDED,
                      (_, _) -> OperationStatus.OWNERSHIP_EXPIRED));
    }
    RejectionList.EMPTY
        .withAppended(
            statuses.entrySet().stream()
                .map(entry -> new RejectionList.Rejection(entry.getKey(), entry.getValue()))
                .toList())
        .write(change);
    return change;
  }
}
