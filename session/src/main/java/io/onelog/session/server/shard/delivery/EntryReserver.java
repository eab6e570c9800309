package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.SharedFilter;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.DeliveryOptions;
import io.onelog.session.server.state.EntryReservation;
import io.onelog.session.server.state.EntryReservationTable;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.session.server.state.RetainedScan;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commits an inbox entry while its record commits, and ends that {@link EntryReservation} when
 * routing reaches the record's offset. The entry is sent only if the committed record there has the
 * reserved epoch, which need not be logged first: every later leader decides alike.
 *
 * <p>A leader may cancel its own reservations at any time, because it has not sent them. Another
 * leader may have sent an <em>inherited</em> one, or may still do so. That is canceled only for a
 * reason which keeps every leader from sending it. See journal/3420-overlapping-commits.md.
 */
public final class EntryReserver {
  /** Bounds the linear searches. Further records are routed only after their commit. */
  private static final int MAX_RESERVATION_COUNT = 128;

  /** After this many ticks, a stalled stream shard no longer delays the session's other entries. */
  private static final int TIMEOUT_TICKS = 3;

  /** How often an inherited reservation, which has no timeout, may block its source. */
  private static final int BLOCK_INTERVAL_TICKS = 5;

  private record RecordId(ShardId source, long offset) {
    static RecordId of(EntryReservation reservation) {
      return new RecordId(reservation.source(), reservation.offset());
    }
  }

  private final SessionShardContext context;
  private final SessionShardState state;
  private final EntryReservationTable table;
  private final OperationLog log;
  private final StreamCursors cursors;
  private final ReceiverTable receivers;
  private final Dispatcher dispatcher;
  private final OutcomeRecorder outcomes;

  /** Has the reservations of this leader, and none that is inherited. */
  private final Map<RecordId, Long> timeoutTicksByRecord = new HashMap<>();

  /** The inherited reservations for which a barrier is running. */
  private final Set<RecordId> probedRecords = new HashSet<>();

  /** The inherited reservations whose records a later leader of their source lacks. */
  private final Set<RecordId> truncatedRecords = new HashSet<>();

  private long tickCount;

  public EntryReserver(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      StreamCursors cursors,
      ReceiverTable receivers,
      Dispatcher dispatcher,
      OutcomeRecorder outcomes) {
    this.context = context;
    this.state = state;
    this.log = log;
    this.cursors = cursors;
    this.receivers = receivers;
    this.dispatcher = dispatcher;
    this.outcomes = outcomes;
    table = state.getEntryReservations();
  }

  /** Returns whether a reservation could shorten the delivery of the record at {@code offset}. */
  boolean canReserve(ShardId source, long offset) {
    return !dispatcher.isBulkRate()
        && findPosition(source) <= offset
        && outcomes.isReported(source, offset)
        && table.getReservations().size() < MAX_RESERVATION_COUNT
        && !hasReservation(each -> each.source().equals(source) && each.offset() >= offset);
  }

  /**
   * Reserves an entry if {@code session} is connected. It requires {@link #canReserve}, and room in
   * the inbox for a live record of {@code source}.
   */
  void reserveEntry(
      ShardId source, long offset, int leaderEpoch, Session session, DeliveryOptions options) {
    Receiver receiver = receivers.findActiveReceiver(session);
    if (receiver == null || !receiver.isEstablished()) {
      return;
    }
    timeoutTicksByRecord.put(new RecordId(source, offset), tickCount + TIMEOUT_TICKS);
    // A new leader must not route an earlier record again, which would cancel the reservation.
    cursors.checkpointSource(source);
    log.appendOperation(
        new SessionOperation.ReserveEntry(
            source,
            offset,
            leaderEpoch,
            new SessionOperation.Recipient(session.getSessionId(), options)));
    dispatcher.addReservedEntry(receiver);
  }

  /**
   * Ends the reservations that the committed {@code message} decides, and returns the one that it
   * confirms, if any. The operation that routes {@code message} must follow in the same log entry.
   */
  @Nullable EntryReservation resolveReservations(ShardId source, SourceMessage message) {
    if (table.getReservations().isEmpty()) {
      return null;
    }
    EntryReservation found = table.findByRecord(source, message.offset());
    EntryReservation confirmed =
        found != null
                && found.leaderEpoch() == message.leaderEpoch()
                && !isSupersededByMembership(found, message)
            ? found
            : null;
    cancelReservations(
        each ->
            each.source().equals(source)
                && !each.equals(confirmed)
                && (each.offset() <= message.offset() || wouldOvertake(each, message, confirmed)));
    if (confirmed != null) {
      boolean isInherited = isInherited(confirmed);
      endReservation(confirmed);
      if (isInherited) {
        // If an UNSUBSCRIBE is lost, the next leader lets an earlier record cancel the reservation.
        holdUntilCommit(confirmed);
      }
      context.metrics().confirmedReservations.increment();
      outcomes.cacheCommand(source, message);
      if (!isSubscribedInLaterSession(confirmed, message)) {
        outcomes.recordDeferredOutcome(confirmed);
      }
    }
    return confirmed;
  }

  /**
   * Logs {@code route} for the record of {@code confirmed}, and sends its entry once that entry is
   * committed, which it usually is.
   */
  void routeEntry(EntryReservation confirmed, SourceMessage message, SessionOperation.Route route) {
    Session session = state.findSession(confirmed.sessionId());
    List<SessionOperation> operations = new ArrayList<>(List.of(route));
    BacklogCursor cursor = session == null ? null : session.findBacklogCursor(route.source());
    if (session != null && cursor != null) {
      operations.addAll(createCursorAdvance(session, cursor, route.offset() + 1));
    }
    log.appendOperations(operations);
    Receiver receiver = findReceiver(confirmed);
    if (receiver != null) {
      dispatcher.confirmReservedEntry(receiver, confirmed.sequence(), message);
    }
  }

  /**
   * Returns the operations that restart {@code cursor} and its retained scans at {@code offset},
   * after a confirmed record. The cursor has not been read since a SUBSCRIBE created it, and skips
   * no other record of {@code session}, because that would have canceled the reservation.
   */
  private List<SessionOperation> createCursorAdvance(
      Session session, BacklogCursor cursor, long offset) {
    boolean keepsShardCount = context.versionGate().isActive(ClusterVersion.V6);
    List<SessionOperation> operations = new ArrayList<>();
    for (RetainedScan scan : cursor.retainedScans().values()) {
      operations.add(
          new SessionOperation.StartRetainedScan(
              session.getSessionId(),
              session.getRetainedCallNumber(),
              scan.filter(),
              List.of(cursor.source()),
              scan.shardCount() > 0,
              keepsShardCount ? scan.shardCount() : 0));
    }
    operations.add(
        new SessionOperation.Refill(session.getSessionId(), cursor.source(), List.of(), offset));
    return operations;
  }

  /** Ends the reservations below {@code endOffset} of {@code source}, whose records are deleted. */
  void discardDeletedRecords(ShardId source, long endOffset) {
    for (EntryReservation reservation : List.copyOf(table.getReservations())) {
      if (reservation.source().equals(source) && reservation.offset() < endOffset) {
        discardReservation(reservation);
      }
    }
  }

  /** Must precede each change to the subscriptions of {@code session}. */
  void cancelOwnReservations(Session session) {
    cancelReservations(each -> each.sessionId() == session.getSessionId() && !isInherited(each));
  }

  /** Ends the reservations that routing will not reach in time. The shard must be writable. */
  public void onTick() {
    tickCount++;
    for (EntryReservation reservation : List.copyOf(table.getReservations())) {
      RecordId id = RecordId.of(reservation);
      if (context.logReader().isSourceDeleted(reservation.source())) {
        discardReservation(reservation);
      } else if (findPosition(reservation.source()) > reservation.offset()
          || timeoutTicksByRecord.getOrDefault(id, Long.MAX_VALUE) <= tickCount
          || truncatedRecords.contains(id)) {
        cancelReservation(reservation);
      } else if (isInherited(reservation) && hasLaterLeader(reservation) && probedRecords.add(id)) {
        cursors.awaitBarrier(id.source().streamId(), skipped -> finishProbe(id, skipped));
      }
    }
    if (tickCount % BLOCK_INTERVAL_TICKS == 0) {
      List.copyOf(table.getReservations()).forEach(this::blockSourceIfInherited);
    }
  }

  private void blockSourceIfInherited(EntryReservation reservation) {
    Receiver receiver = findReceiver(reservation);
    if (receiver != null && isInherited(reservation)) {
      dispatcher.getBlocker().checkReservation(receiver, reservation);
    }
  }

  /** Routing has passed all that the epoch of a reservation could commit, unless it was skipped. */
  private void finishProbe(RecordId id, List<ShardId> skippedSources) {
    if (probedRecords.remove(id) && !skippedSources.contains(id.source())) {
      truncatedRecords.add(id);
    }
  }

  private boolean hasLaterLeader(EntryReservation reservation) {
    ShardId source = reservation.source();
    StreamInfo stream = context.metadataView().getMetadata().getStream(source.streamId());
    ShardInfo shard = stream == null ? null : stream.getShard(source.index());
    return shard != null
        && shard.leaderEpoch() > reservation.leaderEpoch()
        && context.router().getInterests().findInterest(source.streamId()) != null;
  }

  /** Returns whether {@code message} gets a later inbox entry than the later record's. */
  private boolean wouldOvertake(
      EntryReservation later, SourceMessage message, @Nullable EntryReservation confirmed) {
    Session session = state.findSession(later.sessionId());
    return session != null
        && (confirmed == null || confirmed.sessionId() != later.sessionId())
        && isSubscribed(session, message);
  }

  /**
   * Returns whether a later session of the same client id gets {@code message}. Its barrier then
   * preceded the record's commit, so the ended session was never sent it and has no outcome.
   */
  private boolean isSubscribedInLaterSession(EntryReservation confirmed, SourceMessage message) {
    Session session =
        confirmed.outcome() instanceof OutboxEvent.Outcome outcome
            ? state.findSession(outcome.clientId())
            : null;
    return session != null
        && session.getSessionId() != confirmed.sessionId()
        && isSubscribed(session, message);
  }

  /**
   * Returns whether the session of {@code reservation} ended without being sent {@code message},
   * and a later session of its client id has a matching shared subscription. That group may start
   * after the record, so the outcome is not just omitted: the record is routed like any other.
   */
  private boolean isSupersededByMembership(EntryReservation reservation, SourceMessage message) {
    Session session =
        reservation.outcome() instanceof OutboxEvent.Outcome outcome
                && outcome.result() == DeliveryResult.SESSION_ENDED
                && !outcome.mayBeSent()
            ? state.findSession(outcome.clientId())
            : null;
    return session != null
        && state.getShares().getMemberships(session).stream()
            .map(membership -> SharedFilter.getTopicFilter(membership.getSubscription().filter()))
            .anyMatch(filter -> TopicFilter.matches(filter, message.message().topic()));
  }

  private static boolean isSubscribed(Session session, SourceMessage message) {
    for (ActiveSubscription subscription : session.getSubscriptions()) {
      if (TopicFilter.matches(subscription.getFilter(), message.message().topic())) {
        return true;
      }
    }
    return false;
  }

  private boolean isInherited(EntryReservation reservation) {
    return !timeoutTicksByRecord.containsKey(RecordId.of(reservation));
  }

  private boolean hasReservation(Predicate<EntryReservation> condition) {
    return table.getReservations().stream().anyMatch(condition);
  }

  /** Returns {@link Long#MAX_VALUE} if the shard does not read {@code source}. */
  private long findPosition(ShardId source) {
    long[] positions = cursors.getPositions(source.streamId());
    return positions == null || source.index() >= positions.length
        ? Long.MAX_VALUE
        : positions[source.index()];
  }

  private void cancelReservations(Predicate<EntryReservation> condition) {
    table.getReservations().stream().filter(condition).toList().forEach(this::cancelReservation);
  }

  private void discardReservation(EntryReservation reservation) {
    if (isInherited(reservation)) {
      outcomes.recordUnknownOutcome(reservation);
    }
    cancelReservation(reservation);
  }

  /** Drops the entry without an outcome. If its record commits, it is routed like any other. */
  private void cancelReservation(EntryReservation reservation) {
    context.metrics().canceledReservations.increment();
    endReservation(reservation);
    Session session = state.findSession(reservation.sessionId());
    if (session == null) {
      return;
    }
    long sequence = reservation.sequence();
    InboxEntry entry = session.getInbox().getEntry(sequence);
    Receiver receiver = receivers.findActiveReceiver(session);
    // A gateway's position beyond the entry shows that its record is committed.
    if (entry != null && !entry.received() && (receiver == null || !receiver.hasSent(sequence))) {
      outcomes.dropEntry(session, sequence, DeliveryResult.ABORTED);
    }
    // A new leader would take an entry that the gateway's position has passed for a delivered one.
    holdUntilCommit(reservation);
  }

  private void holdUntilCommit(EntryReservation reservation) {
    Receiver receiver = findReceiver(reservation);
    if (receiver != null) {
      dispatcher.holdUntilCommit(receiver, reservation.sequence());
    }
  }

  private @Nullable Receiver findReceiver(EntryReservation reservation) {
    Session session = state.findSession(reservation.sessionId());
    return session == null ? null : receivers.findActiveReceiver(session);
  }

  private void endReservation(EntryReservation reservation) {
    RecordId id = RecordId.of(reservation);
    timeoutTicksByRecord.remove(id);
    probedRecords.remove(id);
    truncatedRecords.remove(id);
    log.bufferOperation(new SessionOperation.EndReservation(id.source(), id.offset()));
    Receiver receiver = findReceiver(reservation);
    if (receiver != null) {
      dispatcher.getBlocker().endWait(receiver, reservation.sequence());
    }
  }
}
