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
import org.agrona.collections.LongHashSet;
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

  /** A search with its callback and its filters. */
  private static final int SEARCH_BYTES = 1024;

  private static final int MIN_SEARCH_COUNT = 128;

  /** The cursors of a session share this many hashes, which bounds their memory. */
  private static final int CURSOR_GROUP_COUNT = 4;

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

  /** The hashes of the groups of cursors that have been moved to their first needed messages. */
  private LongHashSet sweptGroupHashes = new LongHashSet();

  private LongHashSet previousSweptGroupHashes = new LongHashSet();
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
      if (mustAwaitSearches(remainingSessions.getFirst())) {
        return false;
      }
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
    previousSweptGroupHashes = sweptGroupHashes;
    sweptGroupHashes = new LongHashSet();
    expiries.finishPass();
    isPassRunning = false;
  }

  private void startLookup() {
    CommandLookup started = new CommandLookup(context, commands, () -> !log.isClosed());
    unknownRecords.forEach(started::addKey);
    lookup = started;
    started.startReads(
        () -> {
          expiries.removeTransientRecords(
              parts.memory().getExpiryAllowanceBytes(),
              state.getReferenceCount()
                  + state.getQueues().getRecordCount()
                  + 2L * state.getSessions().size());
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
    references.removeIf(key -> stalledSources.contains(key.source()));
    boolean hasUnknownRecord = false;
    for (CommandCache.Key key : references) {
      // Each call keeps a known record for the next pass.
      hasUnknownRecord |= !expiries.containsRecord(key.source(), key.offset());
    }
    if (hasUnknownRecord) {
      references.removeIf(key -> expiries.containsLastingRecord(key.source(), key.offset()));
      unknownRecords.addAll(references);
    }
    return hasUnknownRecord;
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

  /** The pass waits for the searches of a source only while they make progress. */
  private boolean mustAwaitSearches(Session session) {
    long stalledNanos =
        context.loop().getMonotonicNanos() - context.config().timeouts().requestTimeout().toNanos();
    return session.getBacklog().stream()
        .map(BacklogCursor::source)
        .anyMatch(
            source ->
                !hasRoomForSearch(source)
                    && !parts.sweeper().getSearches().isStalled(source, stalledNanos));
  }

  private boolean hasRoomForSearch(ShardId source) {
    long maxCount = parts.memory().getExpiryAllowanceBytes() / SEARCH_BYTES;
    return parts.sweeper().getSearches().hasRoom(source, Math.max(MIN_SEARCH_COUNT, maxCount));
  }

  /** A cursor without room is not in its group's hash, so a later pass sweeps it. */
  private void sweepCursors(Session session) {
    List<BacklogCursor> cursors =
        session.getBacklog().stream()
            .filter(cursor -> hasUnreadRecords(cursor) && hasRoomForSearch(cursor.source()))
            .toList();
    long[] groupHashes = new long[CURSOR_GROUP_COUNT];
    for (BacklogCursor cursor : cursors) {
      groupHashes[getGroupIndex(cursor)] += hashCursor(session, cursor);
    }
    for (BacklogCursor cursor : cursors) {
      long groupHash = groupHashes[getGroupIndex(cursor)];
      sweptGroupHashes.add(groupHash);
      if (!previousSweptGroupHashes.contains(groupHash)
          || expiries.findResult(cursor.source(), cursor.offset()) != null) {
        parts.sweeper().sweepBacklog(session, cursor);
      }
    }
  }

  private static int getGroupIndex(BacklogCursor cursor) {
    return cursor.source().index() % CURSOR_GROUP_COUNT;
  }

  private static long hashCursor(Session session, BacklogCursor cursor) {
    long sourceId = (long) cursor.source().streamId() << Integer.SIZE | cursor.source().index();
    return mixBits(mixBits(mixBits(session.getSessionId()) + sourceId) + cursor.offset());
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D0_49BB_1331_11EBL;
    return mixed ^ (mixed >>> 31);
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
