package io.onelog.session.server.shard.delivery;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.replication.Replica;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.ScanPosition;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.routing.BacklogSearch;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.routing.SupersededMessageFilter.Scan;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.DeliveryOptions;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.PublishOptions;
import io.onelog.session.server.state.RetainedScan;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refills the inboxes of connected sessions from their own cursors, a few sources at a time in
 * rotation, until each cursor reaches the position of the shard and live routing takes over.
 */
public final class BacklogReader<T extends InboxOwner> {
  /** Takes the message of an entry that is about to be added, so that it need not be read again. */
  public interface MessageSink<T> {
    void offerMessage(T owner, long sequence, SourceMessage message);
  }

  /** Reads per inbox. With one, a wide subscription gets a single reply per round trip. */
  private static final int MAX_CONCURRENT_READS = 4;

  private final SessionShardContext context;
  private final Replica replica;
  private final OperationLog log;
  private final MessageSink<T> cache;
  private final StreamCursors cursors;
  private final InboxPolicy policy;
  private final FilterPauser pauser;
  private final OutcomeRecorder outcomes;
  private final Consumer<T> onRefilled;
  private final BudgetedJob refillJob;
  private Set<T> scheduled = new LinkedHashSet<>();
  private Iterator<T> dueOwners = Collections.emptyIterator();

  /**
   * By session id, the owners whose retained scan waits for an unavailable source, without taking
   * up a read.
   */
  private final Map<ShardId, Long2ObjectHashMap<T>> waitingBySource = new TreeMap<>();

  public BacklogReader(
      SessionShardContext context,
      Replica replica,
      OperationLog log,
      MessageSink<T> cache,
      StreamCursors cursors,
      InboxPolicy policy,
      OutcomeRecorder outcomes,
      Consumer<T> onRefilled) {
    this.outcomes = outcomes;
    this.context = context;
    this.replica = replica;
    this.log = log;
    this.cache = cache;
    this.cursors = cursors;
    this.policy = policy;
    pauser = policy.getPauser();
    this.onRefilled = onRefilled;
    refillJob = new BudgetedJob(context.loop(), this::refillNextInbox);
  }

  void scheduleRefill(T owner) {
    scheduled.add(owner);
  }

  public void resumeRefills() {
    if (dueOwners.hasNext()) {
      return;
    }
    for (ShardId source : List.copyOf(waitingBySource.keySet())) {
      if (!context.router().isUnavailable(source)) {
        scheduled.addAll(requireNonNull(waitingBySource.remove(source)).values());
      }
    }
    if (!scheduled.isEmpty()) {
      dueOwners = scheduled.iterator();
      scheduled = new LinkedHashSet<>();
      refillJob.runSteps();
    }
  }

  private boolean refillNextInbox() {
    if (!dueOwners.hasNext()) {
      return false;
    }
    T owner = dueOwners.next();
    if (owner.isActive()) {
      refillInbox(owner);
    }
    return true;
  }

  /**
   * Has {@code owner} wait if the next read of {@code cursor} needs a leader that is unavailable.
   */
  private boolean deferUnavailableScan(T owner, BacklogCursor cursor) {
    if (cursor.offset() < cursor.getNextScanOffset()
        || !context.router().isUnavailable(cursor.source())) {
      return false;
    }
    waitingBySource
        .computeIfAbsent(cursor.source(), _ -> new Long2ObjectHashMap<>())
        .put(owner.session.getSessionId(), owner);
    return true;
  }

  /**
   * Starts reads, which share the free space, if the session has a backlog and its inbox has room.
   */
  public void refillInbox(T owner) {
    for (int count = 1; advanceNextCursor(owner); count++) {
      if (count > MAX_CONCURRENT_READS) {
        context.loop().getWorkBudget().charge(1);
        if (context.loop().getWorkBudget().isExhausted()) {
          scheduleRefill(owner);
          return;
        }
      }
    }
  }

  /** Starts the read of one cursor or removes it, and returns whether it did. */
  private boolean advanceNextCursor(T owner) {
    Session session = owner.session;
    if (!policy.needsRefill(session)) {
      return false;
    }
    int freeCount = policy.getFreeCount(session);
    int maxReadCount =
        Math.min(MAX_CONCURRENT_READS, Math.min(freeCount, session.getBacklog().size()));
    BacklogCursor stored =
        owner.getReadCount() < maxReadCount
            ? owner.findIdleCursor(idle -> checkReadable(owner, idle.source()))
            : null;
    if (stored == null) {
      return false;
    }
    ShardId source = stored.source();
    BacklogCursor cursor = requireNonNull(pauser.findRunningCursor(session, source));
    StreamInterest interest = context.router().getInterests().findInterest(source.streamId());
    if (interest == null || !replica.isWritable() || outcomes.isCongested(source)) {
      scheduleRefill(owner);
      return false;
    }
    if (cursor.offset() >= cursor.getNextScanOffset()) {
      RetainedScan scan = requireNonNull(cursor.findFirstScan());
      readRetained(owner, source, scan, freeCount / maxReadCount);
    } else if (cursor.offset() >= cursors.getPosition(source)) {
      appendRefill(session, source, List.of(), cursor.offset());
    } else {
      searchLog(owner, cursor, interest, findEndOffset(session, cursor), freeCount / maxReadCount);
    }
    return true;
  }

  /** Returns whether {@code source} can be read now, and otherwise arranges the next attempt. */
  private boolean checkReadable(T owner, ShardId source) {
    BacklogCursor cursor = pauser.findRunningCursor(owner.session, source);
    return cursor != null
        && !deferBeforeStartOffset(owner, cursor)
        && !deferAtEndOffset(owner, cursor)
        && !deferUnavailableScan(owner, cursor)
        && !deferBehindCatchAll(owner, cursor)
        && !deferBehindReservation(owner, cursor);
  }

  /**
   * A scan would add an older retained message after the reserved entry, also from the catch-all
   * stream if the entry's stream has taken the topic over.
   */
  private boolean deferBehindReservation(T owner, BacklogCursor cursor) {
    int streamId = cursor.source().streamId();
    StreamInterest interest = context.router().getInterests().findInterest(streamId);
    boolean isReserved =
        cursors.hasReservation(owner.session, cursor.source())
            || (cursor.findFirstScan() != null
                && interest != null
                && interest.isCatchAll()
                && cursors.hasReservationAfterStream(owner.session, streamId));
    if (isReserved) {
      scheduleRefill(owner);
    }
    return isReserved;
  }

  /**
   * Live routing knows no start offsets, so the cursor stays until routing has passed them. Only a
   * subscription that an earlier release made during an outage starts ahead of routing.
   */
  private boolean deferBeforeStartOffset(T owner, BacklogCursor cursor) {
    RetainedScan scan = cursor.findFirstScan();
    boolean isAhead =
        scan != null && !cursor.hasStarted(scan.filter(), getPositionOrZero(cursor.source()));
    if (isAhead) {
      scheduleRefill(owner);
    }
    return isAhead;
  }

  /**
   * Live routing does not take over while a paused filter keeps the cursor, so each tick looks for
   * records.
   */
  private boolean deferAtEndOffset(T owner, BacklogCursor cursor) {
    boolean isAtEnd =
        pauser.hasPausedFilter(owner.session, cursor.source())
            && cursor.offset() < cursor.getNextScanOffset()
            && cursor.offset()
                >= Math.min(
                    getPositionOrZero(cursor.source()),
                    FilterQueues.findFirstQueuedOffset(owner.session, cursor.source()));
    if (isAtEnd) {
      scheduleRefill(owner);
    }
    return isAtEnd;
  }

  private boolean deferBehindCatchAll(T owner, BacklogCursor cursor) {
    boolean isBlocked = cursors.getTakeoverOrder().isBlocked(owner.session, cursor.source());
    if (isBlocked) {
      scheduleRefill(owner);
    }
    return isBlocked;
  }

  /** Returns the offset that {@code cursor} must not pass at present. */
  private long findEndOffset(Session session, BacklogCursor cursor) {
    // A queued record that the cursor had passed would be delivered twice.
    return Math.min(
        Math.min(cursors.getPosition(cursor.source()), cursor.getNextScanOffset()),
        FilterQueues.findFirstQueuedOffset(session, cursor.source()));
  }

  private void searchLog(
      T owner, BacklogCursor cursor, StreamInterest interest, long endOffset, int maxMessages) {
    Session session = owner.session;
    ShardId source = cursor.source();
    List<ActiveSubscription> subscriptions = pauser.listRunningSubscriptions(session, source);
    Consumer<MessagePage> onPage =
        page -> {
          owner.endRead(source);
          BacklogCursor current = pauser.findRunningCursor(session, source);
          // A subscription added meanwhile may match messages that the search did not ask for.
          if (current != null
              && current.offset() == page.fromOffset()
              && subscriptions.equals(pauser.listRunningSubscriptions(session, source))) {
            appendPage(owner, current, subscriptions, page);
            BacklogCursor next = pauser.findRunningCursor(session, source);
            // A search that starts during this callback does not wait for the scan's next pass.
            if (next != null
                && next.offset() == page.nextOffset()
                && next.offset() < endOffset
                && page.messages().size() < maxMessages
                && policy.getFreeCount(session) > 0
                && replica.isWritable()) {
              searchLog(owner, next, interest, endOffset, maxMessages);
            }
          }
          onRefilled.accept(owner);
        };
    owner.beginRead(source);
    context
        .logReader()
        .searchBacklog(
            source,
            new BacklogSearch(
                interest.selectFilters(subscriptions),
                cursor.offset(),
                endOffset,
                maxMessages,
                owner::isActive,
                onPage));
  }

  private void readRetained(T owner, ShardId source, RetainedScan scan, int maxMessages) {
    Selection selection =
        Selection.ofRetained(
            new Selection.Retained(scan.filter(), scan.afterTopic(), List.of(), scan.shardCount()),
            scan.endOffset(),
            maxMessages);
    startRead(
        owner,
        source,
        selection,
        page -> {
          BacklogCursor current = pauser.findRunningCursor(owner.session, source);
          if (current != null && scan.equals(current.findFirstScan())) {
            appendRetained(owner, current, page);
          }
        });
  }

  private void startRead(
      T owner, ShardId source, Selection selection, Consumer<MessagePage> onPage) {
    owner.beginRead(source);
    Consumer<MessagePage> finishRead =
        page -> {
          owner.endRead(source);
          onPage.accept(page);
          onRefilled.accept(owner);
        };
    context
        .logReader()
        .readRecords(
            source,
            selection,
            owner::isActive,
            page -> {
              if (selection.retained() == null) {
                finishRead.accept(page);
              } else {
                String filter = selection.retained().topicFilter();
                Scan scan =
                    new Scan(
                        source,
                        shard -> findStartOffset(owner.session, filter, shard),
                        owner::isActive,
                        finishRead);
                context.logReader().getSupersededFilter().filterPage(scan, page);
              }
            });
  }

  /**
   * Returns the offset from which {@code source} has only undelivered records that follow the last
   * SUBSCRIBE of {@code filter}.
   */
  private long findStartOffset(Session session, String filter, ShardId source) {
    long queuedOffset = FilterQueues.findFirstQueuedOffset(session, source);
    BacklogCursor cursor = session.findBacklogCursor(source);
    if (cursor == null) {
      return Math.min(queuedOffset, getPositionOrZero(source));
    }
    RetainedScan scan = cursor.retainedScans().get(filter);
    return Math.max(
        Math.min(queuedOffset, cursor.offset()),
        scan == null ? cursor.startOffsets().getOrDefault(filter, 0L) : scan.endOffset());
  }

  private long getPositionOrZero(ShardId source) {
    long[] positions = cursors.getPositions(source.streamId());
    if (positions != null && source.index() >= positions.length) {
      // It is a child in a split that is still in progress.
      return context.metadataView().getMetadata().getBaseOffset(source);
    }
    return positions == null ? 0 : Math.max(0, positions[source.index()]);
  }

  private void appendRetained(T owner, BacklogCursor cursor, MessagePage page) {
    Session session = owner.session;
    ShardId source = cursor.source();
    int count = Math.min(page.messages().size(), policy.getFreeCount(session));
    RetainedScan scan = requireNonNull(cursor.findFirstScan());
    if (!page.messages().isEmpty()
        && count < page.messages().size()
        && (count <= 0 || isInLogOrder(scan, page))) {
      return;
    }
    List<SourceMessage> messages = new ArrayList<>(page.messages().subList(0, Math.max(0, count)));
    String afterTopic =
        messages.size() < page.messages().size()
            ? new ScanPosition(messages.getLast().message().topic(), page.fromOffset())
                .formatToken()
            : page.afterTopic();
    // Payloads that the cache does not keep are read again in runs of ascending offsets.
    messages.sort(Comparator.comparingLong(SourceMessage::offset));
    List<ActiveSubscription> subscription =
        List.of(requireNonNull(session.findSubscription(scan.filter())));
    long scanOffset =
        Math.max(scan.endOffset(), ScanPosition.parseToken(scan.afterTopic()).offset());
    List<InboxEntry> entries = new ArrayList<>();
    for (SourceMessage message : messages) {
      DeliveryOptions options =
          PublishOptions.of(message.message()).mergeSubscriptions(subscription);
      if (options != null) {
        // Without a payload it is a reference, whose record the PayloadReader fetches.
        if (message.message().payload().length > 0) {
          cache.offerMessage(owner, session.getInbox().getEndSequence() + entries.size(), message);
        }
        entries.add(
            new InboxEntry(
                source,
                message.offset(),
                new DeliveryOptions(options.qos(), true, options.subscriptionIds()),
                false,
                scanOffset,
                false,
                message.origin()));
      }
    }
    log.appendOperation(
        new SessionOperation.RefillRetained(session.getSessionId(), source, entries, afterTopic));
    if (cursor.offset() >= cursors.getPosition(source)) {
      appendRefill(session, source, List.of(), cursor.offset());
    }
  }

  /** Returns whether {@code page} has replaced messages from the log, and so cannot be split. */
  private static boolean isInLogOrder(RetainedScan scan, MessagePage page) {
    String token = page.afterTopic();
    return token != null
        && ScanPosition.parseToken(token)
            .afterTopic()
            .equals(ScanPosition.parseToken(scan.afterTopic()).afterTopic());
  }

  private void appendPage(
      T owner, BacklogCursor cursor, List<ActiveSubscription> subscriptions, MessagePage page) {
    Session session = owner.session;
    ShardId source = cursor.source();
    long nextOffset = Math.min(page.nextOffset(), findEndOffset(session, cursor));
    long firstSequence = session.getInbox().getEndSequence();
    int freeCount = policy.getFreeCount(session);
    List<InboxEntry> entries = new ArrayList<>();
    for (SourceMessage message : page.messages()) {
      if (message.offset() >= nextOffset || entries.size() >= freeCount) {
        nextOffset = Math.min(nextOffset, message.offset());
        break;
      }
      DeliveryOptions options = matchSubscriptions(subscriptions, cursor, message);
      if (options != null) {
        outcomes.markIfUndecided(source, message);
        cache.offerMessage(owner, firstSequence + entries.size(), message);
        entries.add(new InboxEntry(source, message.offset(), options, false));
      }
    }
    if (page.deletedEndOffset() > 0) {
      // The checkpoint could otherwise end the entry between the events and their operation.
      cursors.checkpointStream(source.streamId());
      if (pauser.hasPausedFilter(session, source)) {
        for (ActiveSubscription running : subscriptions) {
          outcomes.recordDeletedRecords(session, cursor, running.getFilter(), page, nextOffset);
        }
      } else {
        outcomes.recordDeletedRecords(session, cursor, null, page, nextOffset);
      }
    }
    appendRefill(session, source, entries, nextOffset);
  }

  private void appendRefill(
      Session session, ShardId source, List<InboxEntry> entries, long nextOffset) {
    // Whether the session has caught up is decided against the logged cursor.
    cursors.checkpointStream(source.streamId());
    log.appendOperation(
        pauser.hasPausedFilter(session, source)
            ? new SessionOperation.RefillFilters(
                session.getSessionId(),
                source,
                entries,
                nextOffset,
                pauser.listRunningSubscriptions(session, source).stream()
                    .map(ActiveSubscription::getFilter)
                    .toList())
            : new SessionOperation.Refill(session.getSessionId(), source, entries, nextOffset));
  }

  /** Returns how a {@code message} behind {@code cursor} is delivered, or null if it is not. */
  public static @Nullable DeliveryOptions matchSubscriptions(
      List<ActiveSubscription> subscriptions, BacklogCursor cursor, SourceMessage message) {
    List<ActiveSubscription> matches = new ArrayList<>(1);
    for (ActiveSubscription subscription : subscriptions) {
      if (TopicFilter.matches(subscription.getFilter(), message.message().topic())
          && cursor.hasStarted(subscription.getFilter(), message.offset())) {
        matches.add(subscription);
      }
    }
    return PublishOptions.of(message.message())
        .mergeSubscriptions(
            matches, match -> match.getOptionsAt(cursor.source(), message.offset()));
  }
}
