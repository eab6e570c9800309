package io.onelog.stream.server.retained;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's state that holds its retained messages. Their content is only in an entry's
 * records, so the entry's changes mark those records, and {@link #applyRecords} follows them.
 *
 * <pre>
 *  8 RETAINED_RECORDS    firstOffset, nowMs, maxBytes (the entry has retained records from there on)
 * 40 RETAINED_PUBLISHER  offset, int64 clientKey (of a retained record of the entry)
 * 46 DELETION_OFFSET     streamId, offset (where the topics of that deleted built-in stream begin)
 * 47 DELETION_NUMBER     number (of the last StreamDeletion whose retained messages are removed)
 * 70 REPLACEMENTS        length, then LoggedReplacements (the first change of its entry; changes nothing)
 * 71 REPLACEMENT_SPAN    logStartOffset, startOffset, endOffset (see ReplacementSpans)
 * 72 WILL_RESERVED       reservationId, string topic, sizeBytes
 * 73 WILL_RELEASED       reservationId
 * 74 COMMITTED_CHANGE    0, then a RetainedChange (only in snapshots and hand-offs)
 * 75 CHANGE              0, then a RetainedChange
 * 76 ARCHIVE_CHANGE      1 in a snapshot and otherwise 0, bytes of a RetainedChange in cluster version 4
 * 79 KEEP_TIMESTAMPS     0 (the retained records of the entry are stored with their timestamps)
 * </pre>
 */
public final class RetainedPart implements StatePart {
  private static final byte RETAINED_RECORDS = 8;
  private static final byte RETAINED_PUBLISHER = 40;
  private static final byte DELETION_OFFSET = 46;
  private static final byte DELETION_NUMBER = 47;
  static final byte REPLACEMENTS = 70;
  private static final byte REPLACEMENT_SPAN = 71;
  private static final byte WILL_RESERVED = 72;
  private static final byte WILL_RELEASED = 73;
  private static final byte COMMITTED_CHANGE = 74;
  private static final byte CHANGE = 75;

  @Since(V4)
  private static final byte ARCHIVE_CHANGE = 76;

  @Since(V4)
  private static final byte KEEP_TIMESTAMPS = 79;

  private final ChangeDispatcher changes;
  private final RetainedTable table;
  private final SortedMap<Integer, Long> deletionOffsets = new TreeMap<>();
  private final ReplacementSpans spans = new ReplacementSpans();
  private long deletionNumber;
  private boolean isUsed;

  /** Set from the current entry's {@link #RETAINED_RECORDS} until its records have been read. */
  private RetainedTable.@Nullable Policy entryPolicy;

  private long firstRetainedOffset;
  private boolean keepsTimestamps;
  private final Long2ObjectHashMap<Function<RetainedChange.Update, RetainedChange.Update>>
      amendmentsByOffset = new Long2ObjectHashMap<>();

  public RetainedPart(ChangeDispatcher changes, TopicTemplate template) {
    this.changes = changes;
    table = new RetainedTable(template);
  }

  public RetainedTable getTable() {
    return table;
  }

  public ReplacementSpans getSpans() {
    return spans;
  }

  /** Returns false until a change concerns retained messages, which most shards never have. */
  public boolean isUsed() {
    return isUsed;
  }

  /** Returns, for queries only, where the topics of each deleted built-in stream begin. */
  public SortedMap<Integer, Long> getDeletionOffsets() {
    return deletionOffsets;
  }

  public long getDeletionNumber() {
    return deletionNumber;
  }

  /** Returns whether the current entry needs {@link #applyRecords}. */
  public boolean hasRetainedRecords() {
    return entryPolicy != null;
  }

  /**
   * Returns the most that {@link LoggedReplacements} adds to the current entry, if that ends at
   * {@code endOffset}.
   */
  public long estimateReplacementBytes(long endOffset) {
    return hasRetainedRecords()
        ? (endOffset - firstRetainedOffset) * LoggedReplacements.REPLACEMENT_BYTES
        : 0;
  }

  /** A leader passes {@code replacements}, which gets the messages that the records replace. */
  public void applyRecords(
      RecordReader reader,
      ByteBuffer records,
      AppendTime appendTime,
      @Nullable List<ReplacedMessage> replacements) {
    table.addRecords(
        reader.wrap(records, firstRetainedOffset),
        Objects.requireNonNull(entryPolicy),
        keepsTimestamps,
        appendTime,
        update ->
            amendmentsByOffset.getOrDefault(update.getOffset(), Function.identity()).apply(update),
        replacements);
    amendmentsByOffset.clear();
    entryPolicy = null;
    keepsTimestamps = false;
  }

  /** Does nothing if the entry has been marked. */
  public void markRetainedRecords(long firstOffset, RetainedTable.Policy policy, WireWriter log) {
    if (!hasRetainedRecords()) {
      changes.logAndApply(
          changes
              .startChange(RETAINED_RECORDS, firstOffset)
              .writeUnsignedVarint(policy.nowMs())
              .writeUnsignedVarint(policy.maxBytes()),
          log);
    }
  }

  /** Follows {@link #markRetainedRecords}, and does nothing if the entry has been marked. */
  @Since(V4)
  public void keepTimestamps(VersionGate versionGate, WireWriter log) {
    versionGate.requireActive(V4, "the timestamp of a retained message");
    if (!keepsTimestamps) {
      changes.logAndApply(changes.startChange(KEEP_TIMESTAMPS, 0), log);
    }
  }

  /**
   * Has {@link #applyRecords} pass the update of the current entry's record at {@code offset}
   * through {@code amendment}.
   */
  public void amendUpdate(long offset, UnaryOperator<RetainedChange.Update> amendment) {
    amendmentsByOffset.merge(offset, amendment, Function::andThen);
  }

  void addWillReservation(WillReservations.Reservation reservation, WireWriter log) {
    changes.logAndApply(writeReservation(reservation, changes.clearScratch()), log);
  }

  public void removeWillReservation(long reservationId, WireWriter log) {
    changes.logAndApply(changes.startChange(WILL_RELEASED, reservationId), log);
  }

  /** Records who published the retained record at {@code offset} of the current entry. */
  public void markRetainedPublisher(long offset, long clientKey, WireWriter log) {
    changes.logAndApply(changes.startChange(RETAINED_PUBLISHER, offset).writeLong(clientKey), log);
  }

  void addSpan(ReplacementSpans.Span span, long logStartOffset, WireWriter log) {
    changes.logAndApply(writeSpan(span, logStartOffset, changes.clearScratch()), log);
  }

  public void setDeletionOffset(int streamId, long offset, WireWriter log) {
    changes.logAndApply(writeDeletionOffset(streamId, offset, changes.clearScratch()), log);
  }

  public void setDeletionNumber(int number, WireWriter log) {
    changes.logAndApply(changes.startChange(DELETION_NUMBER, number), log);
  }

  /** Logs {@code change}, which takes effect when its offset is committed. */
  public void logChange(RetainedChange change, WireWriter log) {
    changes.logAndApply(
        StateChanges.writeRecord(CHANGE, 0, RetainedChange.CODEC, change, changes.clearScratch()),
        log);
  }

  /** As {@link #logChange}. */
  @Since(V4)
  public void logArchiveChange(RetainedChange.ArchiveChange change, WireWriter log) {
    WireWriter output = new WireWriter().setClusterVersion(V4);
    RetainedChange.CODEC.write(output, change);
    changes.logAndApply(changes.startChange(ARCHIVE_CHANGE, 0).writeBytes(output.getView()), log);
  }

  /** Applies {@code change} of a snapshot, all of which is committed by the time it is used. */
  public void restoreChange(RetainedChange change) {
    isUsed = true;
    table.applyChange(change);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {
      RETAINED_RECORDS,
      RETAINED_PUBLISHER,
      COMMITTED_CHANGE,
      CHANGE,
      ARCHIVE_CHANGE,
      DELETION_OFFSET,
      DELETION_NUMBER,
      WILL_RESERVED,
      WILL_RELEASED,
      REPLACEMENTS,
      REPLACEMENT_SPAN,
      KEEP_TIMESTAMPS
    };
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    isUsed = true;
    switch (type) {
      case RETAINED_RECORDS -> {
        firstRetainedOffset = id;
        entryPolicy =
            new RetainedTable.Policy(input.readUnsignedVarint(), input.readUnsignedVarint());
      }
      case RETAINED_PUBLISHER -> {
        long clientKey = input.readLong();
        amendUpdate(
            id, update -> new RetainedChange.Update(update.stored(), update.policy(), clientKey));
      }
      case WILL_RESERVED ->
          table
              .getWills()
              .addReservation(
                  new WillReservations.Reservation(
                      id, input.readString(), input.readUnsignedVarint()));
      case KEEP_TIMESTAMPS -> keepsTimestamps = true;
      case WILL_RELEASED -> table.getWills().removeReservation(id);
      case COMMITTED_CHANGE -> restoreChange(RetainedChange.CODEC.read(input));
      case CHANGE -> table.addChange(RetainedChange.CODEC.read(input));
      case ARCHIVE_CHANGE -> {
        RetainedChange change =
            RetainedChange.CODEC.read(new WireReader(input.readBytes()).setClusterVersion(V4));
        if (id == 0) {
          table.addChange(change);
        } else {
          restoreChange(change);
        }
      }
      case DELETION_OFFSET -> deletionOffsets.put((int) id, input.readUnsignedVarint());
      case DELETION_NUMBER -> deletionNumber = id;
      case REPLACEMENT_SPAN ->
          spans.addSpan(
              new ReplacementSpans.Span(input.readUnsignedVarint(), input.readUnsignedVarint()),
              id);
      case REPLACEMENTS -> input.skip((int) id);
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return true;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    if (deletionNumber != 0) {
      StateChanges.startChange(DELETION_NUMBER, deletionNumber, log);
    }
    deletionOffsets.forEach((streamId, offset) -> writeDeletionOffset(streamId, offset, log));
    List<WillReservations.Reservation> wills = table.getWills().listReservations();
    snapshot.addTableEntries(
        wills.stream().mapToLong(WillReservations.Reservation::id).toArray(),
        index -> writeReservation(wills.get(index), log));
    spans.listSpans().forEach(span -> writeSpan(span, 0, log));
    List<RetainedChange> all = table.listChanges();
    int archiveIndex =
        (int)
            all.stream().takeWhile(each -> !(each instanceof RetainedChange.ArchiveChange)).count();
    snapshot.addItems(
        all.subList(0, archiveIndex),
        change -> StateChanges.writeRecord(COMMITTED_CHANGE, 0, RetainedChange.CODEC, change, log));
    snapshot.addItems(
        all.subList(archiveIndex, all.size()), each -> writeLaterChange(each, snapshot));
  }

  /** Writes the first change of the archive, or any change that follows it. */
  @Since(V4)
  private static void writeLaterChange(RetainedChange change, SnapshotEncoder snapshot) {
    WireWriter output = new WireWriter().setClusterVersion(V4);
    RetainedChange.CODEC.write(output, change);
    StateChanges.startChange(ARCHIVE_CHANGE, 1, snapshot.getOutput()).writeBytes(output.getView());
  }

  @Override
  public long getSizeBytes() {
    return table.getSizeBytes() + table.getExtraBytes();
  }

  /** Writes a change for a child shard, which takes effect as soon as it is applied. */
  @Since(V3)
  public static WireWriter writeInheritedChange(
      VersionGate versionGate, RetainedChange change, WireWriter log) {
    versionGate.requireActive(V3, "a hand-off");
    return StateChanges.writeRecord(COMMITTED_CHANGE, 0, RetainedChange.CODEC, change, log);
  }

  private static WireWriter writeDeletionOffset(int streamId, long offset, WireWriter log) {
    return StateChanges.startChange(DELETION_OFFSET, streamId, log).writeUnsignedVarint(offset);
  }

  private static WireWriter writeSpan(
      ReplacementSpans.Span span, long logStartOffset, WireWriter log) {
    return StateChanges.startChange(REPLACEMENT_SPAN, logStartOffset, log)
        .writeUnsignedVarint(span.startOffset())
        .writeUnsignedVarint(span.endOffset());
  }

  private static WireWriter writeReservation(
      WillReservations.Reservation reservation, WireWriter log) {
    return StateChanges.startChange(WILL_RESERVED, reservation.id(), log)
        .writeString(reservation.topic())
        .writeUnsignedVarint(reservation.sizeBytes());
  }
}
