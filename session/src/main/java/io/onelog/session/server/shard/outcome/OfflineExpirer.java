package io.onelog.session.server.shard.outcome;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.replication.Replica;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.outbox.CommandCache;
import io.onelog.session.server.shard.outbox.CommandLookup;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.shard.retention.HoldScan;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.FilterQueue;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.QueuedDelivery;
import io.onelog.session.server.state.QueuedRecord;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Drops the expired commands of sessions without a connection, which would otherwise get their
 * outcome only when the device returns. A pass visits every such session that has unread commands.
 */
final class OfflineExpirer {
  private static final long PASS_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * The sessions that lack the expiry of a record wait until this many records can be read
   * together.
   */
  private static final int LOOKUP_RECORD_COUNT = 1024;

  /** A cursor that has been moved to the first message that is still needed. */
  private record SweptCursor(long sessionId, ShardId source, long offset) {}

  private final SessionShardContext context;
  private final Replica replica;
  private final SessionShardState state;
  private final OperationLog log;
  private final CommandCache commands;
  private final OutcomeRecorder outcomes;
  private final DeliveryParts parts;
  private final ExpiryTable expiries;
  private final BudgetedJob job;

  // The running pass.
  private final Deque<Session> remainingSessions = new ArrayDeque<>();
  private final List<Session> waitingSessions = new ArrayList<>();
  private final Set<CommandCache.Key> unknownRecords = new LinkedHashSet<>();
  private final Set<ShardId> stalledSources = new HashSet<>();
  private final Set<Integer> unreferencedStreamIds = new TreeSet<>();
  private Set<SweptCursor> sweptCursors = new HashSet<>();
  private Set<SweptCursor> previousSweptCursors = Set.of();
  private @Nullable CommandLookup lookup;
  private boolean isPassRunning;
  private long nextPassNanos;

  OfflineExpirer(
      SessionShardContext context,
      Replica replica,
      SessionShardState state,
      OperationLog log,
      CommandCache commands,
      OutcomeRecorder outcomes,
      DeliveryParts parts) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.commands = commands;
    this.outcomes = outcomes;
    this.parts = parts;
    expiries = new ExpiryTable(context);
    job = new BudgetedJob(context.loop(), this::runStep);
    // The reads of a new leader follow those of the devices that attach again.
    nextPassNanos = context.loop().getMonotonicNanos() + PASS_INTERVAL_NANOS;
  }

  void onTick() {
    ShardId stalled =
        lookup == null
            ? null
            : lookup.findStalledSource(context.config().timeouts().requestTimeout());
    if (lookup != null && stalled != null) {
      stalledSources.add(stalled);
      lookup.skipStalledSource();
    }
    long nowNanos = context.loop().getMonotonicNanos();
    if (!isPassRunning && nowNanos - nextPassNanos >= 0) {
      nextPassNanos = nowNanos + PASS_INTERVAL_NANOS;
      startPass();
    }
    if (isPassRunning) {
      job.runSteps();
    }
    if (replica.isAvailableForRemovals() && !outcomes.isCongested()) {
      parts.sweeper().resumeDeferredSweeps();
    }
  }

  private void startPass() {
    isPassRunning = true;
    if (!state.getEvents().reportsAnyStream()) {
      return;
    }
    state.getEvents().listStreamIds().stream()
        .filter(context.metadataView().getMetadata()::isStreamDeleted)
        .forEach(unreferencedStreamIds::add);
    Set<Session> sessions = new LinkedHashSet<>(state.listSessionsWithUnreadMessages());
    sessions.addAll(state.getShares().listGroups());
    for (FilterQueue queue : state.getQueues().getQueuesByFilter().values()) {
      if (queue.getSources().stream().anyMatch(source -> needsInspection(queue, source))) {
        queue.getSources().forEach(source -> unreferencedStreamIds.remove(source.streamId()));
        queue
            .getSubscribers()
            .getOffline()
            .forEachMember(member -> sessions.add(member.getSession()));
      }
    }

    remainingSessions.addAll(sessions);
    context.loop().getWorkBudget().charge(sessions.size() / HoldScan.ENTRIES_PER_WORK_UNIT);
  }

  private boolean runStep() {
    // Releasing holds is the remedy for full disks.
    if (!isPassRunning
        || lookup != null
        || log.isClosed()
        || !replica.isAvailableForRemovals()
        || outcomes.isCongested()) {
      return false;
    }
    if (!remainingSessions.isEmpty() && unknownRecords.size() < LOOKUP_RECORD_COUNT) {
      visitSession(remainingSessions.removeFirst());
    } else if (!unknownRecords.isEmpty()) {
      startLookup();
    } else {
      finishPass();
    }
    return true;
  }

  private void finishPass() {
    unreferencedStreamIds.forEach(
        streamId ->
            log.appendOperation(
                new SessionOperation.ChangeEvents(new EventChange.StopOutcomes(streamId))));
    unreferencedStreamIds.clear();
    stalledSources.clear();
    previousSweptCursors = sweptCursors;
    sweptCursors = new HashSet<>();
    expiries.finishPass();
    isPassRunning = false;
  }

  private void startLookup() {
    CommandLookup started = new CommandLookup(context, commands, () -> !log.isClosed());
    unknownRecords.forEach(started::addKey);
    lookup = started;
    started.startReads(
        () -> {
          for (CommandCache.Key key : unknownRecords) {
            if (!stalledSources.contains(key.source())) {
              expiries.putRecord(key.source(), key.offset(), started.findCommand(key));
            }
          }
          waitingSessions.forEach(remainingSessions::addFirst);
          waitingSessions.clear();
          unknownRecords.clear();
          lookup = null;
          job.scheduleSteps();
        });
  }

  private void visitSession(Session session) {
    if (state.findSession(session.getSessionId()) == null) {
      return;
    }
    if (!unreferencedStreamIds.isEmpty()) {
      listReferences(session)
          .forEach(reference -> unreferencedStreamIds.remove(reference.source().streamId()));
      state.getShares().getMembers(session).values().stream()
          .flatMap(member -> member.getLeases().values().stream())
          .forEach(lease -> unreferencedStreamIds.remove(lease.source().streamId()));
    }
    // A connection drops expired messages when their turn comes.
    if (session.isConnected() && !session.isShareGroup()) {
      return;
    }
    List<QueuedDelivery> queued = FilterQueues.listQueuedDeliveries(session, Integer.MAX_VALUE);
    context.loop().getWorkBudget().charge(queued.size() / QueuedDelivery.COUNT_PER_WORK_UNIT);
    if (requestUnknownRecords(session, queued)) {
      waitingSessions.add(session);
      return;
    }
    dropEntries(session);
    sweepCursors(session);
    int dequeueCount = countRecordsThroughLastDue(queued);
    if (dequeueCount > 0 && parts.dispatcher().takeOfflineRecords(session, dequeueCount)) {
      remainingSessions.addFirst(session);
    }
  }

  /** Lists the records of reported streams at the inbox entries and cursors of {@code session}. */
  private List<CommandCache.Key> listReferences(Session session) {
    List<CommandCache.Key> references = new ArrayList<>();
    Inbox inbox = session.getInbox();
    for (long sequence : inbox.listSequences()) {
      InboxEntry entry = requireNonNull(inbox.getEntry(sequence));
      if (!entry.received() && outcomes.needsInspection(entry.source(), entry.offset())) {
        references.add(new CommandCache.Key(entry.source(), entry.offset()));
      }
    }
    session.getBacklog().stream()
        .filter(this::hasUnreadRecords)
        .forEach(cursor -> references.add(new CommandCache.Key(cursor.source(), cursor.offset())));
    context
        .loop()
        .getWorkBudget()
        .charge(
            (inbox.getEntryCount() + session.getBacklog().size())
                / QueuedDelivery.COUNT_PER_WORK_UNIT);
    return references;
  }

  /** Returns whether {@code session} has to wait for the next lookup. */
  private boolean requestUnknownRecords(Session session, List<QueuedDelivery> queued) {
    List<CommandCache.Key> references = listReferences(session);
    queued.stream()
        .filter(delivery -> outcomes.needsInspection(delivery.source(), delivery.offset()))
        .forEach(
            delivery -> references.add(new CommandCache.Key(delivery.source(), delivery.offset())));
    references.removeIf(
        key ->
            expiries.containsRecord(key.source(), key.offset())
                || stalledSources.contains(key.source()));
    unknownRecords.addAll(references);
    return !references.isEmpty();
  }

  private void dropEntries(Session session) {
    Inbox inbox = session.getInbox();
    for (long sequence : inbox.listSequences()) {
      InboxEntry entry = requireNonNull(inbox.getEntry(sequence));
      DeliveryResult result =
          entry.received() || !outcomes.needsInspection(entry.source(), entry.offset())
              ? null
              : expiries.findResult(entry.source(), entry.offset());
      // A retained message may have outlived its record, and a sent QoS 2 message does not expire.
      boolean isKept =
          result == DeliveryResult.DELETED
              ? entry.scanOffset() != InboxEntry.NOT_SCANNED
                  && !context.logReader().isSourceDeleted(entry.source())
              : inbox.isReportedSent(sequence);
      if (result != null && !isKept) {
        outcomes.dropEntry(session, sequence, result);
      }
    }
  }

  private void sweepCursors(Session session) {
    for (BacklogCursor cursor : List.copyOf(session.getBacklog())) {
      if (hasUnreadRecords(cursor)) {
        SweptCursor swept =
            new SweptCursor(session.getSessionId(), cursor.source(), cursor.offset());
        sweptCursors.add(swept);
        if (!previousSweptCursors.contains(swept)
            || expiries.findResult(cursor.source(), cursor.offset()) != null) {
          parts.sweeper().sweepBacklog(session, cursor);
        }
      }
    }
  }

  /**
   * Returns how many of {@code queued} to take: up to the last expired one, and the undeliverable
   * ones that follow it.
   */
  private int countRecordsThroughLastDue(List<QueuedDelivery> queued) {
    int dueCount = 0;
    int count = 0;
    for (QueuedDelivery delivery : queued) {
      count += delivery.filters().size();
      boolean isSkipped = delivery.options() == null && !delivery.isRange();
      if (outcomes.needsInspection(delivery.source(), delivery.offset())
          && (isSkipped
              ? dueCount + delivery.filters().size() == count
              : delivery.isStale()
                  || expiries.findResult(delivery.source(), delivery.offset()) != null)) {
        dueCount = count;
      }
    }
    return dueCount;
  }

  private boolean needsInspection(FilterQueue queue, ShardId source) {
    List<QueuedRecord> records = queue.getRecords(source);
    return outcomes.needsInspection(source, records.getFirst().offset())
        || outcomes.needsInspection(source, records.getLast().offset());
  }

  private boolean hasUnreadRecords(BacklogCursor cursor) {
    long[] positions = parts.cursors().getPositions(cursor.source().streamId());
    return outcomes.needsInspection(cursor.source(), cursor.offset())
        && positions != null
        && cursor.offset() < positions[cursor.source().index()];
  }
}
