package io.onelog.session.server.shard.retention;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.replication.Replica;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.routing.BacklogSearch;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.BacklogReader;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.DeliveryOptions;
import io.onelog.session.server.state.FilterQueue;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.QueuedRecord;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Drops the expired messages with which offline sessions, share groups and filter queues hold back
 * retention. A reference does not store its expiry, which a stream's default may change at any
 * time, so the sweeper reads the records. It has one read in flight besides the shared scans for
 * cursors, and ends in each stream shard at the first message that is still needed.
 */
public final class ExpirySweeper {
  private static final int MAX_MESSAGES_PER_READ = 1024;
  private static final int MAX_RESUMED_SWEEPS = 64;

  /** The remaining {@code holds} of one stream shard, the lowest first. */
  private static final class Sweep {
    final ShardId source;
    final Queue<Hold> holds;

    /** Nothing is gained from this offset on. */
    long endOffset;

    Sweep(ShardId source, List<Hold> holds, long endOffset) {
      this.source = source;
      this.holds = new ArrayDeque<>(holds);
      this.endOffset = endOffset;
    }
  }

  private record CursorId(long sessionId, ShardId source) {}

  /** A search from {@code searchOffset} finds the copy of the record at {@code offset} at once. */
  private record CopyPosition(long offset, long searchOffset) {}

  private final SessionShardContext context;
  private final Replica replica;
  private final SessionShardState state;
  private final OperationLog log;
  private final StreamCursors cursors;
  private final OutcomeRecorder outcomes;
  private final BudgetedJob job;

  /** They take turns, one read each. */
  private final SequencedMap<ShardId, Sweep> sweeps = new LinkedHashMap<>();

  private final CursorSearches searches = new CursorSearches();

  /** The cursors whose outcomes wait for room in the outbox. */
  private final SequencedSet<CursorId> deferredSweeps = new LinkedHashSet<>();

  /** The copy at which each sweep last ended, which saves the next one from searching the log. */
  private final Map<ShardId, CopyPosition> neededCopies = new HashMap<>();

  private boolean reading;
  private long readDeadlineNanos;
  private boolean closed;

  public ExpirySweeper(
      SessionShardContext context,
      Replica replica,
      SessionShardState state,
      OperationLog log,
      StreamCursors cursors,
      OutcomeRecorder outcomes) {
    this.outcomes = outcomes;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.cursors = cursors;
    job = new BudgetedJob(context.loop(), this::examineNextHold);
  }

  public CursorSearches getSearches() {
    return searches;
  }

  /** Examines the holds that the finished {@code scan} has found. */
  public void startSweeps(HoldScan scan) {
    scan.getCandidateOffsets()
        .forEach(
            (source, offset) ->
                sweeps.put(source, new Sweep(source, scan.listHolds(source), offset)));
    if (context.loop().getMonotonicNanos() >= readDeadlineNanos) {
      reading = false;
    }
    job.scheduleSteps();
  }

  /** Moves {@code cursor} of a session without a connection past the messages that have expired. */
  public void sweepBacklog(Session session, BacklogCursor cursor) {
    StreamInterest stream =
        context.router().getInterests().findInterest(cursor.source().streamId());
    if (stream != null) {
      searchBacklog(new Sweep(cursor.source(), List.of(), Long.MAX_VALUE), session, cursor, stream);
    }
  }

  /** Continues the sweeps that a congested outbox has stopped. */
  public void resumeDeferredSweeps() {
    for (int count = 0; count < MAX_RESUMED_SWEEPS && !deferredSweeps.isEmpty(); count++) {
      CursorId cursorId = deferredSweeps.removeFirst();
      Session session = state.findSession(cursorId.sessionId());
      BacklogCursor cursor = session == null ? null : session.findBacklogCursor(cursorId.source());
      if (session != null && cursor != null && hasNoConnection(session)) {
        sweepBacklog(session, cursor);
      }
    }
  }

  public void close() {
    closed = true;
    reading = false;
  }

  private boolean examineNextHold() {
    // Releasing holds is the remedy for full disks.
    if (closed || reading || sweeps.isEmpty() || !replica.isAvailableForRemovals()) {
      return false;
    }
    Sweep sweep = Objects.requireNonNull(sweeps.pollFirstEntry()).getValue();
    Hold hold = sweep.holds.peek();
    if (hold != null && hold.offset() < sweep.endOffset) {
      sweeps.put(sweep.source, sweep);
      switch (hold) {
        case Hold.OfSession held -> examineSession(sweep, held.session());
        case Hold.OfQueue held -> examineQueue(sweep, held.filter());
      }
      if (!reading) {
        sweep.holds.remove();
      }
    }
    return true;
  }

  private void examineSession(Sweep sweep, Session session) {
    if (!hasNoConnection(session)) {
      return;
    }
    long[] offsets =
        streamSequences(session, sweep.source)
            .map(sequence -> getEntry(session, sequence).offset())
            .filter(offset -> offset < sweep.endOffset)
            .sorted()
            .distinct()
            .limit(MAX_MESSAGES_PER_READ)
            .toArray();
    BacklogCursor cursor = session.findBacklogCursor(sweep.source);
    StreamInterest stream = context.router().getInterests().findInterest(sweep.source.streamId());
    if (offsets.length > 0) {
      startRead(
          sweep, Selection.ofOffsets(offsets), page -> examinePage(sweep, session, offsets, page));
    } else if (cursor != null && stream != null) {
      searchBacklog(sweep, session, cursor, stream);
    }
  }

  /** A retained message that {@code page} lacks may have been replaced, and then has a copy. */
  private void examinePage(Sweep sweep, Session session, long[] offsets, MessagePage page) {
    long[] missingOffsets = removeFoundOffsets(offsets, page);
    List<InboxEntry> replaced =
        streamSequences(session, sweep.source)
            .mapToObj(sequence -> getEntry(session, sequence))
            .filter(
                entry ->
                    entry.scanOffset() != InboxEntry.NOT_SCANNED
                        && entry.offset() < page.nextOffset()
                        && Arrays.binarySearch(missingOffsets, entry.offset()) >= 0)
            .toList();
    long[] replacedOffsets =
        replaced.stream().mapToLong(InboxEntry::offset).sorted().distinct().toArray();
    dropEntries(
        sweep,
        session,
        LongStream.of(offsets)
            .filter(offset -> Arrays.binarySearch(replacedOffsets, offset) < 0)
            .toArray(),
        page);
    CopyPosition known = neededCopies.get(sweep.source);
    if (known != null && replacedOffsets.length > 0 && replacedOffsets[0] == known.offset()) {
      searchCopies(sweep, session, new long[] {known.offset()}, known.searchOffset());
    } else {
      searchCopies(
          sweep,
          session,
          replacedOffsets,
          replaced.stream().mapToLong(InboxEntry::scanOffset).min().orElse(0));
    }
  }

  private void searchCopies(Sweep sweep, Session session, long[] candidates, long searchOffset) {
    long[] offsets = LongStream.of(candidates).filter(offset -> offset < sweep.endOffset).toArray();
    if (offsets.length == 0 || !hasNoConnection(session)) {
      return;
    }
    startRead(
        sweep,
        Selection.ofCopies(offsets, searchOffset),
        page -> {
          boolean isLastPage = page.nextOffset() == Long.MAX_VALUE;
          long[] foundOffsets =
              page.messages().stream().mapToLong(SourceMessage::offset).sorted().toArray();
          dropEntries(
              sweep,
              session,
              isLastPage ? offsets : foundOffsets,
              new MessagePage(page.shardIndex(), 0, Long.MAX_VALUE, page.messages()));
          if (Arrays.binarySearch(foundOffsets, sweep.endOffset) >= 0) {
            neededCopies.put(sweep.source, new CopyPosition(sweep.endOffset, searchOffset));
          }
          if (!isLastPage) {
            searchCopies(sweep, session, removeFoundOffsets(offsets, page), page.nextOffset());
          }
        });
  }

  private static long[] removeFoundOffsets(long[] offsets, MessagePage page) {
    Set<Long> foundOffsets =
        page.messages().stream().map(SourceMessage::offset).collect(Collectors.toSet());
    return LongStream.of(offsets).filter(offset -> !foundOffsets.contains(offset)).toArray();
  }

  /** Moves {@code cursor} to the first message that is still needed. */
  private void searchBacklog(
      Sweep sweep, Session session, BacklogCursor cursor, StreamInterest stream) {
    CursorId cursorId = new CursorId(session.getSessionId(), sweep.source);
    long endOffset = Math.min(sweep.endOffset, findCursorLimit(session, sweep.source));
    if (cursor.offset() >= endOffset
        || !searches.addSearch(
            session.getSessionId(), sweep.source, context.loop().getMonotonicNanos())) {
      return;
    }
    List<ActiveSubscription> subscriptions = session.getSubscriptions();
    Consumer<MessagePage> onPage =
        page -> {
          if (outcomes.isCongested(sweep.source)) {
            deferredSweeps.add(cursorId);
          }
          searches.removeSearch(
              session.getSessionId(), sweep.source, context.loop().getMonotonicNanos());
          if (!deferredSweeps.contains(cursorId)
              && hasNoConnection(session)
              && context.router().getInterests().findInterest(sweep.source.streamId()) != null
              && cursor.equals(session.findBacklogCursor(sweep.source))
              && subscriptions.equals(session.getSubscriptions())) {
            advanceCursor(sweep, session, cursor, page);
            BacklogCursor next = session.findBacklogCursor(sweep.source);
            if (next != null && replica.isAvailableForRemovals()) {
              searchBacklog(sweep, session, next, stream);
            }
          }
        };
    context
        .logReader()
        .searchBacklog(
            sweep.source,
            new BacklogSearch(
                stream.selectFilters(subscriptions),
                cursor.offset(),
                endOffset,
                MAX_MESSAGES_PER_READ,
                () -> !closed,
                onPage));
  }

  private void examineQueue(Sweep sweep, String filter) {
    List<QueuedRecord> records = getQueuedRecords(filter, sweep.source);
    // Each subscriber needs its own outcome, so the records of a reported stream expire in inboxes.
    if (records.isEmpty()
        || records.getFirst().offset() >= sweep.endOffset
        || outcomes.mayReportFrom(sweep.source, records.getFirst().offset())) {
      return;
    }
    QueuedRecord first = records.getFirst();
    List<QueuedRecord> examined =
        first.isRange()
            ? List.of(first)
            : records.stream()
                .takeWhile(queued -> !queued.isRange())
                .limit(MAX_MESSAGES_PER_READ)
                .toList();
    Selection selection =
        first.isRange()
            ? Selection.ofRange(
                first.offset(), sweep.endOffset, KeyFilter.ALL_KEYS, MAX_MESSAGES_PER_READ)
            : Selection.ofOffsets(examined.stream().mapToLong(QueuedRecord::offset).toArray());
    startRead(
        sweep,
        selection,
        page -> {
          if (examined.equals(
              getQueuedRecords(filter, sweep.source).stream().limit(examined.size()).toList())) {
            long nextOffset =
                skipExpiredMessages(
                    sweep,
                    page,
                    message ->
                        message.message().qos() > 0
                            && TopicFilter.matches(filter, message.message().topic()));
            if (nextOffset > first.offset()) {
              log.appendOperation(
                  new SessionOperation.ReleaseQueued(filter, sweep.source, nextOffset));
            }
          }
        });
  }

  private void startRead(Sweep sweep, Selection selection, Consumer<MessagePage> onPage) {
    reading = true;
    long deadlineNanos =
        context.loop().getMonotonicNanos() + context.config().timeouts().requestTimeout().toNanos();
    readDeadlineNanos = deadlineNanos;
    context
        .logReader()
        .readRecords(
            sweep.source,
            selection,
            () -> reading && readDeadlineNanos == deadlineNanos,
            page -> {
              reading = false;
              if (context.router().getInterests().findInterest(sweep.source.streamId()) == null) {
                sweeps.remove(sweep.source);
                neededCopies.remove(sweep.source);
              } else {
                onPage.accept(page);
              }
              job.scheduleSteps();
            });
  }

  private void dropEntries(Sweep sweep, Session session, long[] readOffsets, MessagePage page) {
    if (!hasNoConnection(session)) {
      return;
    }
    Long2ObjectHashMap<SourceMessage> messagesByOffset = new Long2ObjectHashMap<>();
    page.messages().forEach(message -> messagesByOffset.put(message.offset(), message));
    for (long sequence : streamSequences(session, sweep.source).toArray()) {
      InboxEntry entry = getEntry(session, sequence);
      if (entry.offset() >= page.nextOffset()
          || Arrays.binarySearch(readOffsets, entry.offset()) < 0) {
        continue;
      }
      SourceMessage message = messagesByOffset.get(entry.offset());
      if (message == null) {
        outcomes.dropEntry(session, sequence, DeliveryResult.DELETED);
      } else if (message.isAborted()) {
        outcomes.dropEntry(session, sequence, DeliveryResult.ABORTED);
      } else if (hasExpired(sweep, message) && !session.getInbox().isReportedSent(sequence)) {
        outcomes.cacheCommand(sweep.source, message);
        outcomes.dropEntry(session, sequence, DeliveryResult.EXPIRED);
      } else {
        sweep.endOffset = Math.min(sweep.endOffset, entry.offset());
      }
    }
  }

  private void advanceCursor(Sweep sweep, Session session, BacklogCursor cursor, MessagePage page) {
    long nextOffset =
        Math.min(
            findCursorLimit(session, sweep.source),
            skipExpiredMessages(
                sweep,
                page,
                message -> {
                  DeliveryOptions options =
                      BacklogReader.matchSubscriptions(session.getSubscriptions(), cursor, message);
                  return options != null && !isDroppedOffline(session, options);
                }));
    if (nextOffset > cursor.offset()) {
      cursors.checkpointStream(sweep.source.streamId());
      outcomes.recordDeletedRecords(session, cursor, null, page, nextOffset);
      for (SourceMessage message : page.messages()) {
        DeliveryOptions options =
            message.offset() < nextOffset && outcomes.isReported(sweep.source, message.offset())
                ? BacklogReader.matchSubscriptions(session.getSubscriptions(), cursor, message)
                : null;
        if (options != null) {
          outcomes.cacheCommand(sweep.source, message);
          outcomes.recordUnsent(
              session,
              sweep.source,
              message.offset(),
              isDroppedOffline(session, options) ? DeliveryResult.OFFLINE : DeliveryResult.EXPIRED);
        }
      }
      log.appendOperation(
          new SessionOperation.Refill(session.getSessionId(), sweep.source, List.of(), nextOffset));
    }
  }

  /** A share group counts as connected, so it keeps QoS 0 messages for its members. */
  private static boolean isDroppedOffline(Session session, DeliveryOptions options) {
    return options.qos() == 0 && !session.isConnected();
  }

  /**
   * Returns the offset of the first message that {@code isSubscribed} and is still needed, or else
   * the end of {@code page}.
   */
  private long skipExpiredMessages(
      Sweep sweep, MessagePage page, Predicate<SourceMessage> isSubscribed) {
    for (SourceMessage message : page.messages()) {
      if (!message.isAborted() && isSubscribed.test(message)) {
        if (!hasExpired(sweep, message)) {
          sweep.endOffset = Math.min(sweep.endOffset, message.offset());
          return message.offset();
        }
        context.metrics().expiredMessages.increment();
      }
    }
    return page.nextOffset();
  }

  private long findCursorLimit(Session session, ShardId source) {
    return Math.min(
        cursors.getPosition(source), FilterQueues.findFirstQueuedOffset(session, source));
  }

  private boolean hasExpired(Sweep sweep, SourceMessage message) {
    return context
        .logReader()
        .resolveExpiry(sweep.source, message)
        .hasExpired(context.loop().getClock().getMessageRemovalReference());
  }

  /** A connection drops expired messages when their turn comes. */
  private boolean hasNoConnection(Session session) {
    return state.findSession(session.getSessionId()) != null
        && (!session.isConnected() || session.isShareGroup());
  }

  private List<QueuedRecord> getQueuedRecords(String filter, ShardId source) {
    FilterQueue queue = state.getQueues().getQueuesByFilter().get(filter);
    return queue == null ? List.of() : queue.getRecords(source);
  }

  /** Returns the sequences of the inbox entries that need a record of {@code source}. */
  private LongStream streamSequences(Session session, ShardId source) {
    Inbox inbox = session.getInbox();
    context.loop().getWorkBudget().charge(inbox.getEntryCount() / HoldScan.ENTRIES_PER_WORK_UNIT);
    return LongStream.of(inbox.listSequences())
        .filter(
            sequence -> {
              InboxEntry entry = inbox.getEntry(sequence);
              return entry != null && !entry.received() && entry.source().equals(source);
            });
  }

  private static InboxEntry getEntry(Session session, long sequence) {
    return Objects.requireNonNull(session.getInbox().getEntry(sequence));
  }
}
