package io.onelog.session.server.shard.outbox;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.OriginalPosition;
import io.onelog.session.server.protocol.ShareFrame;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionMetrics;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.EntryReservation;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.EventState;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.session.server.state.ReportedStream;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates every outcome event, and logs each end of a single delivery together with its event. */
public final class OutcomeRecorder {
  /** Larger correlation data is read when its event is forwarded, instead of filling the outbox. */
  private static final int MAX_STORED_CORRELATION_BYTES = 256;

  private final SessionShardContext context;
  private final CommandCache commands;
  private final EventState events;
  private final SessionShardState state;
  private final OperationLog log;
  private final Outbox outbox;

  public OutcomeRecorder(
      SessionShardContext context,
      CommandCache commands,
      SessionShardState state,
      OperationLog log,
      Outbox outbox) {
    this.context = context;
    this.commands = commands;
    this.log = log;
    this.outbox = outbox;
    this.state = state;
    events = state.getEvents();
  }

  /** See {@link ReportedStream#mayReportFrom}. */
  public boolean mayReportFrom(ShardId source, long offset) {
    ReportedStream stream = events.findStream(source.streamId());
    return stream != null && stream.mayReportFrom(source, offset);
  }

  /**
   * Returns whether a reference to the record is checked while its session is offline: it may have
   * an outcome, or be aborted. A reserved record may not exist.
   */
  public boolean needsInspection(ShardId source, long offset) {
    ReportedStream stream = events.findStream(source.streamId());
    return stream != null
        && state.getEntryReservations().findByRecord(source, offset) == null
        && (stream.mayReportFrom(source, offset) || stream.mayBeTransactional(source, offset));
  }

  /** See {@link Outbox#isCongested}. */
  public boolean isCongested() {
    return outbox.isCongested();
  }

  /** As {@link #isCongested()}, if {@code source} has outcomes. */
  public boolean isCongested(ShardId source) {
    return events.findStream(source.streamId()) != null && outbox.isCongested();
  }

  public boolean isReported(ShardId source, long offset) {
    ReportedStream stream = events.findStream(source.streamId());
    return stream != null && stream.isReported(source, offset);
  }

  /** Keeps what the events of {@code message} repeat of it. */
  public void cacheCommand(ShardId source, SourceMessage message) {
    markIfUndecided(source, message);
    if (message.hasContent()
        && isReported(source, message.offset())
        && !commands.isLatest(source, message.offset())) {
      commands.putCommand(source, message);
    }
  }

  /** Must precede the first reference to {@code message}, or event about it. */
  public void markIfUndecided(ShardId source, SourceMessage message) {
    if (message.isUndecided()) {
      markUndecided(source, message.offset());
    }
  }

  /** As {@link #markIfUndecided}, for a record that is known to be undecided. */
  public void markUndecided(ShardId source, long offset) {
    if (!context.versionGate().isActive(ClusterVersion.V4)) {
      return;
    }
    StreamInfo info = context.metadataView().getMetadata().getStream(source.streamId());
    if (info != null && events.findStream(info.id()) == null) {
      // It reports no record, and only keeps the mark for needsInspection.
      long[] offsets = new long[info.getShardCount()];
      outbox.bufferChange(new EventChange.StartOutcomes(info.id(), info.name(), offsets));
      outbox.bufferChange(new EventChange.PauseOutcomes(info.id(), offsets));
    }
    ReportedStream stream = events.findStream(source.streamId());
    if (stream != null && !stream.mayBeTransactional(source, offset)) {
      outbox.bufferChange(new EventChange.MarkTransactional(source, offset));
    }
  }

  /** Removes the inbox entry at {@code sequence}. */
  public void completeEntry(Session session, long sequence, DeliveryResult result, int reasonCode) {
    recordEntry(session, sequence, result, reasonCode, sequence < session.getStartedSequence());
    log.appendOperation(new SessionOperation.CompleteDelivery(session.getSessionId(), sequence));
  }

  /** Leaves only the PUBREL of the QoS 2 entry at {@code sequence} to be sent. */
  public void releaseEntry(Session session, long sequence, DeliveryResult result) {
    recordEntry(session, sequence, result, 0, sequence < session.getStartedSequence());
    log.appendOperation(new SessionOperation.MarkReceived(session.getSessionId(), sequence));
  }

  /**
   * Gives up the entry at {@code sequence}. A QoS 2 exchange that may have started continues with
   * PUBREL: a device that has the message completes it once, and any other only answers PUBCOMP.
   */
  public void dropEntry(Session session, long sequence, DeliveryResult result) {
    SessionMetrics metrics = context.metrics();
    switch (result) {
      case EXPIRED -> {
        metrics.expiredMessages.increment();
        log.bufferOperation(new SessionOperation.CountExpiredEntry(session.getSessionId()));
      }
      case DELETED -> {
        metrics.deletedMessages.increment();
        markIfUnreadLease(session, sequence);
      }
      case ABORTED -> {}
      case NOT_AUTHORIZED -> metrics.unauthorizedMessages.increment();
      default ->
          throw new IllegalArgumentException("result=" + result + " is no drop by the leader");
    }
    if (session.isStartedExchange(sequence)) {
      releaseEntry(session, sequence, result);
    } else {
      completeEntry(session, sequence, result, 0);
    }
  }

  /** Another shard has routed a leased record, and its stream can no longer be asked about it. */
  private void markIfUnreadLease(Session session, long sequence) {
    InboxEntry entry = requireNonNull(session.getInbox().getEntry(sequence));
    if (state.getShares().isLeased(session, sequence)
        && context.logReader().isSourceDeleted(entry.source())) {
      markUndecided(entry.source(), entry.offset());
    }
  }

  /** Reports the outcome that {@code reservation} has deferred, if any. Its record is committed. */
  public void recordDeferredOutcome(EntryReservation reservation) {
    OutboxEvent outcome = reservation.outcome();
    if (outcome != null && isReported(reservation.source(), reservation.offset())) {
      outbox.addEvent(EventQueue.Id.DELIVERIES, outcome);
    }
  }

  /** Counts a gap for {@code reservation}, whose record was deleted and may have been sent. */
  public void recordUnknownOutcome(EntryReservation reservation) {
    if (isReported(reservation.source(), reservation.offset())) {
      outbox.countLostEvents(EventQueue.Id.DELIVERIES, 1);
    }
  }

  /** Precedes the operation by which {@code session} loses a record that was never in its inbox. */
  public void recordUnsent(Session session, ShardId source, long offset, DeliveryResult result) {
    recordOutcome(session, source, offset, null, result, 0, false);
  }

  /** Precedes the operation by which an ended {@code group} discards a returned {@code lease}. */
  public void recordDiscardedLease(Session group, ShareFrame.Lease lease, boolean mayBeSent) {
    recordOutcome(
        group,
        lease.source(),
        lease.offset(),
        null,
        DeliveryResult.UNSUBSCRIBED,
        0,
        mayBeSent || lease.mayBeSent());
  }

  /**
   * Precedes the operation that removes the entry at {@code sequence}. A PUBREC has had its event.
   */
  void recordEntry(
      Session session, long sequence, DeliveryResult result, int reasonCode, boolean mayBeSent) {
    InboxEntry entry = session.getInbox().getEntry(sequence);
    if (entry == null || entry.received()) {
      return;
    }
    if (state.getEntryReservations().findByEntry(session, sequence) != null) {
      OutboxEvent outcome =
          createOutcome(
              session, entry.source(), entry.offset(), null, result, reasonCode, mayBeSent);
      if (outcome != null) {
        log.bufferOperation(
            new SessionOperation.DeferOutcome(entry.source(), entry.offset(), outcome));
      }
      return;
    }
    // The record of a retained message has had its own outcome, which an unsent copy does not
    // change.
    if (entry.scanOffset() == InboxEntry.NOT_SCANNED
        || mayBeSent
        || Outbox.SENT_RESULTS.contains(result)) {
      recordOutcome(
          session,
          entry.source(),
          entry.offset(),
          entry.origin(),
          result,
          reasonCode,
          mayBeSent || entry.mayBeSent());
    }
  }

  /**
   * Precedes the operation that moves {@code cursor} of {@code session} over {@code page}, up to
   * {@code nextOffset}.
   */
  public void recordDeletedRecords(
      Session session,
      BacklogCursor cursor,
      @Nullable String filter,
      MessagePage page,
      long nextOffset) {
    long offset =
        filter == null
            ? cursor.offset()
            : Math.max(cursor.offset(), cursor.startOffsets().getOrDefault(filter, 0L));
    recordRange(
        session,
        cursor.source(),
        offset,
        Math.min(nextOffset, page.deletedEndOffset()),
        DeliveryResult.DELETED,
        filter);
  }

  /** A null {@code session} stands for any subscriber of records that were never routed. */
  void recordRange(
      @Nullable Session session,
      ShardId source,
      long offset,
      long endOffset,
      DeliveryResult result,
      @Nullable String filter) {
    createRanges(session, source, offset, endOffset, result, filter)
        .forEach(range -> outbox.addEvent(EventQueue.Id.DELIVERIES, range));
  }

  /** As {@link #recordRange}, for a session that may still get some of these records. */
  void recordRangeAfterDeliveries(
      Session session,
      ShardId source,
      long offset,
      long endOffset,
      DeliveryResult result,
      @Nullable String filter) {
    createRanges(session, source, offset, endOffset, result, filter).forEach(outbox::deferRange);
  }

  private List<OutboxEvent.RangeOutcome> createRanges(
      @Nullable Session session,
      ShardId source,
      long offset,
      long endOffset,
      DeliveryResult result,
      @Nullable String filter) {
    List<OutboxEvent.RangeOutcome> ranges = new ArrayList<>();
    ReportedStream stream = events.findStream(source.streamId());
    if (stream != null) {
      // The offsets below the base belong to an earlier stream of this name.
      long baseOffset = context.metadataView().getMetadata().getBaseOffset(source);
      stream.forEachReportedRange(
          source,
          Math.max(offset, baseOffset),
          endOffset,
          (partOffset, partEndOffset) ->
              ranges.add(
                  new OutboxEvent.RangeOutcome(
                      outbox.getTimeMillis(),
                      session == null ? null : session.getClientId(),
                      result,
                      new OutboxEvent.CommandReference(stream.getName(), source, partOffset, null),
                      partEndOffset,
                      filter)));
    }
    return ranges;
  }

  void recordUnmatched(byte @Nullable [] key, ShardId source, long offset) {
    outbox.addEvent(
        EventQueue.Id.UNMATCHED,
        new OutboxEvent.Unmatched(
            outbox.getTimeMillis(),
            key,
            createReference(source, offset, commands.findCommand(source, offset))));
  }

  private void recordOutcome(
      Session session,
      ShardId source,
      long offset,
      @Nullable OriginalPosition origin,
      DeliveryResult result,
      int reasonCode,
      boolean mayBeSent) {
    OutboxEvent outcome =
        createOutcome(session, source, offset, origin, result, reasonCode, mayBeSent);
    if (outcome != null) {
      outbox.addEvent(EventQueue.Id.DELIVERIES, outcome);
    }
  }

  /** Returns null if the record has no outcome. */
  private @Nullable OutboxEvent createOutcome(
      Session session,
      ShardId source,
      long offset,
      @Nullable OriginalPosition origin,
      DeliveryResult result,
      int reasonCode,
      boolean mayBeSent) {
    ShardId recordSource =
        origin == null ? source : new ShardId(source.streamId(), origin.shardIndex());
    long recordOffset = origin == null ? offset : origin.offset();
    if (result == DeliveryResult.ABORTED || !isReported(recordSource, recordOffset)) {
      return null;
    }
    return new OutboxEvent.Outcome(
        outbox.getTimeMillis(),
        session.getClientId(),
        result,
        mayBeSent,
        reasonCode,
        createReference(recordSource, recordOffset, commands.findCommand(source, offset)));
  }

  private OutboxEvent.CommandReference createReference(
      ShardId source, long offset, @Nullable SourceMessage command) {
    byte[] correlationData =
        command == null ? null : command.message().properties().correlationData();
    boolean isStored =
        correlationData == null || correlationData.length <= MAX_STORED_CORRELATION_BYTES;
    return new OutboxEvent.CommandReference(
        requireNonNull(events.findStream(source.streamId())).getName(),
        source,
        offset,
        command != null && isStored && outbox.hasRoomForDetails()
            ? CommandCache.describeCommand(context, source, command)
            : null);
  }
}
