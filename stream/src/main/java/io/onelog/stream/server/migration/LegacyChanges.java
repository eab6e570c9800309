package io.onelog.stream.server.migration;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.mapping.MessageFingerprint;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.protocol.OperationStatus;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.protocol.SequenceList;
import io.onelog.stream.server.fence.ClientFences;
import io.onelog.stream.server.fence.FenceGeneration;
import io.onelog.stream.server.fence.SessionFenceTable;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedPart;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.retained.StoredMessageCodec;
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
 * 12 UNRETAINED_WILL   offset (a retained record of the entry that only removes its topic's message)
 * 15 UNSUFFIXED_FENCE  floorEpoch, minEpoch, int64 clientKey
 * 41 RETAINED_REMOVAL  0, then a RetainedChange.Removal
 * 42 RESTORED_RETAINED 0, then a RetainedChange with RetainedTopicsV1 (only in snapshots)
 * 45 RETAINED_CHANGE   0, then a RetainedChange with RetainedTopicsV1
 * 48 REFERENCED_WILL   offset (a retained record of the entry whose content stays in the log)
 * 49 REPLACEMENTS      length, then references to replaced retained messages
 * </pre>
 */
public record LegacyChanges(
    ChangeDispatcher changes, RetainedPart retained, RetainedTopicsV1 topics)
    implements ChangeHandler {
  private static final byte WRITER_FENCED = 1;
  private static final byte ID_HELD = 4;
  private static final byte RETAINED_TABLE = 9;
  private static final byte WRITER_REFUSALS = 10;
  private static final byte END_OF_RESENDS = 14;
  public static final byte UNSUFFIXED_FENCE = 15;
  private static final byte RETAINED_REMOVAL = 41;
  private static final byte RESTORED_RETAINED = 42;
  private static final byte RETAINED_CHANGE = 45;
  private static final byte REPLACEMENTS = 49;
  private static final byte UNRETAINED_WILL = 12;
  private static final byte REFERENCED_WILL = 48;
  private static final RecordCodec<RetainedChange.Removal> REMOVAL_CODEC =
      RecordCodec.of(RetainedChange.Removal.class);

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {
      UNRETAINED_WILL,
      REFERENCED_WILL,
      WRITER_FENCED,
      WRITER_REFUSALS,
      END_OF_RESENDS,
      ID_HELD,
      RETAINED_TABLE,
      UNSUFFIXED_FENCE,
      RETAINED_REMOVAL,
      RESTORED_RETAINED,
      RETAINED_CHANGE,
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
      case RETAINED_TABLE -> RetainedSnapshotV1.readSnapshot(input, retained, topics);
      case UNSUFFIXED_FENCE ->
          changes.logAndApply(
              changes
                  .startChange(ClientFences.CLIENT_FENCE, id)
                  .writeUnsignedVarint(input.readUnsignedVarint())
                  .writeLong(input.readLong())
                  .writeLong(FenceGeneration.ANY_SUFFIX),
              discardedLog);
      case RETAINED_REMOVAL ->
          retained.logChange(topics.convertChange(REMOVAL_CODEC.read(input)), discardedLog);
      case RESTORED_RETAINED ->
          retained.restoreChange(topics.convertChange(RetainedChange.CODEC.read(input)));
      case RETAINED_CHANGE ->
          retained.logChange(topics.convertChange(RetainedChange.CODEC.read(input)), discardedLog);
      case UNRETAINED_WILL ->
          retained.amendUpdate(id, update -> replaceContent(update, update.stored(), 0));
      case REFERENCED_WILL ->
          retained.amendUpdate(
              id,
              update -> replaceContent(update, createReference(update.stored()), Long.MAX_VALUE));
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

  private static RetainedChange.Update replaceContent(
      RetainedChange.Update update, RetainedTable.Stored stored, long maxBytes) {
    return new RetainedChange.Update(
        stored, new RetainedTable.Policy(update.policy().nowMs(), maxBytes), update.clientKey());
  }

  private static RetainedTable.Stored createReference(RetainedTable.Stored stored) {
    RetainedMessage will = StoredMessageCodec.decodeMessage(stored);
    MessageProperties properties =
        MessageProperties.NONE.withExpirySeconds(will.message().properties().expirySeconds());
    RetainedMessage reference =
        new RetainedMessage(
            will.offset(),
            will.expiryStartMs(),
            new MqttMessage(stored.topic(), will.message().qos(), true, new byte[0], properties));
    return new RetainedTable.Stored(
        stored.topic(),
        stored.offset(),
        stored.expiresAtMs(),
        StoredMessageCodec.measureTopic(stored.topic()),
        StoredMessageCodec.MESSAGE_CODEC.encode(reference));
  }
}
