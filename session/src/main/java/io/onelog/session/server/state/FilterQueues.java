package io.onelog.session.server.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * The filter queues of one session shard, and the way from them into inboxes. Order per source
 * rests on one rule: while a session has a queued record of a source, neither live routing nor a
 * backlog cursor gives it a later record of that source.
 */
public final class FilterQueues {
  /**
   * The {@code first} unread record of one subscription in one source, and those that follow it.
   */
  private record Run(
      ActiveSubscription subscription,
      ShardId source,
      QueuedRecord first,
      Iterator<QueuedRecord> following) {
    long getSequence() {
      return first.sequence();
    }
  }

  private final SessionShardState shard;
  private final SubscriptionIndex index;
  private final NavigableMap<String, FilterQueue> queuesByFilter = new TreeMap<>();
  private long nextSequence;
  private long recordCount;

  FilterQueues(SessionShardState shard, SubscriptionIndex index) {
    this.shard = shard;
    this.index = index;
  }

  /** Returns whether {@code session} has yet to reach the end of a queue. */
  public static boolean hasQueuedRecords(Session session) {
    List<ActiveSubscription> subscriptions = session.getSubscriptions();
    for (int index = 0; index < subscriptions.size(); index++) {
      if (subscriptions.get(index).findUnreadQueue() != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if {@code session} has been connected since before all of its queued records. */
  public static boolean mayHaveStaleRecords(Session session) {
    for (ActiveSubscription subscription : session.getSubscriptions()) {
      FilterQueue queue = subscription.findUnreadQueue();
      if (queue != null
          && (!session.isConnected() || queue.hasRecordBefore(session.getConnectionEpoch()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the lowest offset in {@code source} that is queued for {@code session}, or {@link
   * Long#MAX_VALUE}.
   */
  public static long findFirstQueuedOffset(Session session, ShardId source) {
    long offset = Long.MAX_VALUE;
    for (ActiveSubscription subscription : session.getSubscriptions()) {
      FilterQueue queue = subscription.findUnreadQueue();
      List<QueuedRecord> unread =
          queue == null ? List.of() : queue.getUnreadRecords(source, subscription.queuePosition);
      if (!unread.isEmpty()) {
        offset = Math.min(offset, unread.getFirst().offset());
      }
    }
    return offset;
  }

  /** Visits the first offset of each source in each queue that {@code session} has yet to take. */
  static void forEachQueuedOffset(Session session, ObjLongConsumer<ShardId> visitor) {
    listRuns(session).forEach(run -> visitor.accept(run.source(), run.first().offset()));
  }

  /** Returns the sources that are queued for {@code session}, by their first unread record. */
  public static List<ShardId> listQueuedSources(Session session) {
    return listRuns(session).stream()
        .sorted(Comparator.comparingLong(Run::getSequence))
        .map(Run::source)
        .toList();
  }

  /** Lists the records that a {@link SessionOperation.Dequeue} with {@code maxCount} would take. */
  public static List<QueuedDelivery> listQueuedDeliveries(Session session, int maxCount) {
    List<QueuedDelivery> deliveries = new ArrayList<>();
    Queue<Run> runs = listRuns(session);
    Set<ShardId> rangeSources = new HashSet<>();
    for (int count = 0;
        count < maxCount && !runs.isEmpty();
        count += deliveries.getLast().filters().size()) {
      QueuedDelivery next =
          removeNextRecord(session, runs, range -> rangeSources.add(range.source()));
      // The cursor that a range becomes also covers the later records of its source.
      deliveries.add(
          rangeSources.contains(next.source())
              ? new QueuedDelivery(
                  next.source(), next.offset(), next.isRange(), null, false, next.filters())
              : next);
    }
    return deliveries;
  }

  /** Returns the queues by filter. None is empty. */
  public NavigableMap<String, FilterQueue> getQueuesByFilter() {
    return Collections.unmodifiableNavigableMap(queuesByFilter);
  }

  /** Returns the sum of the sizes of all queues. */
  public long getRecordCount() {
    return recordCount;
  }

  long getNextSequence() {
    return nextSequence;
  }

  void restoreNextSequence(long sequence) {
    nextSequence = sequence;
  }

  /** Creates a queue, whose filter must have a subscription in the shard. */
  void addQueue(FilterQueue.Image image) {
    SubscriberSet subscribers = index.getOrCreateSet(shard.getShardIndex(), image.filter());
    FilterQueue queue = new FilterQueue(subscribers, image);
    subscribers.queue = queue;
    queuesByFilter.put(subscribers.getFilter(), queue);
  }

  void addRecord(String filter, ShardId source, QueuedRecord added) {
    getQueue(filter).addRecord(source, added);
    recordCount++;
  }

  /** Must follow each change of the options of {@code subscription}, or of its connection. */
  void updateSubscription(ActiveSubscription subscription) {
    SubscriberSet set = subscription.set;
    // A move to the end of the same ring would exclude the subscription from a notification pass.
    if (set != null && subscription.listedAsConnected != subscription.getSession().isConnected()) {
      set.removeMember(subscription);
      set.addMember(subscription);
    }
    if (!subscription.getSession().isConnected() && !subscription.readsQueueOffline()) {
      movePosition(subscription, ActiveSubscription.NOT_READING);
    } else if (subscription.queuePosition == ActiveSubscription.NOT_READING) {
      movePosition(subscription, nextSequence);
    }
  }

  /** Adds {@code subscription} to the loop's index. A new one starts at the end of its queue. */
  void addSubscription(ActiveSubscription subscription) {
    updateSubscription(subscription);
    index.addSubscription(subscription);
  }

  void removeSubscription(ActiveSubscription subscription) {
    movePosition(subscription, ActiveSubscription.NOT_READING);
    index.removeSubscription(subscription);
  }

  void applyEnqueue(SessionOperation.Enqueue enqueue) {
    QueuedRecord added =
        new QueuedRecord(
            nextSequence,
            enqueue.offset(),
            shard.getLastConnectionEpoch(),
            enqueue.options(),
            false);
    for (String filter : enqueue.filters()) {
      if (!queuesByFilter.containsKey(filter)) {
        int readerCount = index.getOrCreateSet(shard.getShardIndex(), filter).getReaderCount();
        addQueue(
            new FilterQueue.Image(
                filter, nextSequence, nextSequence, Map.of(nextSequence, readerCount)));
      }
      addRecord(filter, enqueue.source(), added);
    }
    nextSequence++;
  }

  /** Merges the session's queues by sequence, so that a record in several is delivered once. */
  void applyDequeue(SessionOperation.Dequeue dequeue) {
    Session session = shard.getSession(dequeue.sessionId());
    Queue<Run> runs = listRuns(session);
    for (int count = 0; count < dequeue.maxCount() && !runs.isEmpty(); ) {
      count += takeNextRecord(session, runs);
    }
    long position = runs.isEmpty() ? nextSequence : runs.element().getSequence();
    for (ActiveSubscription subscription : session.getSubscriptions()) {
      if (subscription.queuePosition < position && subscription.findUnreadQueue() != null) {
        movePosition(subscription, position);
      }
    }
    session.removeUnusedReplacedOptions();
  }

  void applyBypass(SessionOperation.BypassQueues bypass) {
    Session session = shard.getSession(bypass.sessionId());
    takeRange(session, bypass.source(), findFirstQueuedOffset(session, bypass.source()));
  }

  void applyCompact(SessionOperation.CompactQueue compact) {
    shrinkQueue(getQueue(compact.filter()), FilterQueue::compactRecords);
  }

  void applyRelease(SessionOperation.ReleaseQueued release) {
    long routedOffset = shard.getCursor(release.source());
    shrinkQueue(
        getQueue(release.filter()),
        queue -> queue.releaseRecords(release.source(), release.nextOffset(), routedOffset));
  }

  /**
   * Gives {@code session} a backlog cursor in each source in which it has queued records. They may
   * become a range, and the cursor then knows where a subscription that is added now starts.
   */
  void addCursorsInQueuedSources(Session session) {
    for (Run run : listRuns(session)) {
      ShardId source = run.source();
      if (shard.hasCursor(source) && session.findBacklogCursor(source) == null) {
        shard.putBacklogCursor(session, BacklogCursor.of(source, shard.getCursor(source)));
      }
    }
  }

  /** Returns an upper bound of the cursors that {@link #addCursorsInQueuedSources} would add. */
  public static long countQueuedSourcesWithoutCursor(Session session) {
    return hasQueuedRecords(session)
        ? listRuns(session).stream()
            .filter(run -> session.findBacklogCursor(run.source()) == null)
            .count()
        : 0;
  }

  /** Returns whether taking the queued records of {@code session} would add a backlog cursor. */
  public static boolean needsNewCursor(Session session) {
    return listRuns(session).stream()
        .anyMatch(run -> run.first().isRange() && session.findBacklogCursor(run.source()) == null);
  }

  private static Queue<Run> listRuns(Session session) {
    Queue<Run> runs = new PriorityQueue<>(Comparator.comparingLong(Run::getSequence));
    for (ActiveSubscription subscription : session.getSubscriptions()) {
      FilterQueue queue = subscription.findUnreadQueue();
      if (queue != null) {
        for (ShardId source : queue.getSources()) {
          addRun(
              runs,
              subscription,
              source,
              queue.getUnreadRecords(source, subscription.queuePosition).iterator());
        }
      }
    }
    return runs;
  }

  private static void addRun(
      Queue<Run> runs,
      ActiveSubscription subscription,
      ShardId source,
      Iterator<QueuedRecord> records) {
    if (records.hasNext()) {
      runs.add(new Run(subscription, source, records.next(), records));
    }
  }

  /** Returns the number of queues that had the record. */
  private int takeNextRecord(Session session, Queue<Run> runs) {
    QueuedDelivery taken =
        removeNextRecord(
            session, runs, range -> takeRange(session, range.source(), range.first().offset()));
    if (taken.options() != null && !taken.isStale()) {
      shard.addEntry(
          session, new InboxEntry(taken.source(), taken.offset(), taken.options(), false));
    }
    return taken.filters().size();
  }

  /** Advances each of {@code runs} that has the next record, and changes no state itself. */
  private static QueuedDelivery removeNextRecord(
      Session session, Queue<Run> runs, Consumer<Run> rangeConsumer) {
    Run next = runs.element();
    List<ActiveSubscription> matches = new ArrayList<>(1);
    List<String> filters = new ArrayList<>(1);
    long rangeOffset = Long.MAX_VALUE;
    while (!runs.isEmpty() && runs.element().getSequence() == next.getSequence()) {
      Run run = runs.remove();
      if (run.first().isRange()) {
        rangeOffset = Math.min(rangeOffset, run.first().offset());
        rangeConsumer.accept(run);
      } else {
        matches.add(run.subscription());
        next = run;
      }
      addRun(runs, run.subscription(), run.source(), run.following());
      filters.add(run.subscription().getFilter());
    }
    QueuedRecord taken = next.first();
    DeliveryOptions options =
        taken
            .options()
            .mergeSubscriptions(matches, match -> match.getQueuedOptions(taken.sequence()));
    boolean isTaken = options != null && !isInBacklog(session, next.source(), taken.offset());
    boolean isStale =
        options != null
            && options.qos() == 0
            && (!session.isConnected() || session.getConnectionEpoch() > taken.connectionEpoch());
    return new QueuedDelivery(
        next.source(),
        isTaken ? taken.offset() : Math.min(rangeOffset, taken.offset()),
        rangeOffset != Long.MAX_VALUE,
        isTaken ? options : null,
        isTaken && isStale,
        filters);
  }

  private void takeRange(Session session, ShardId source, long offset) {
    if (shard.hasCursor(source) && !isInBacklog(session, source, offset)) {
      BacklogCursor cursor = session.findBacklogCursor(source);
      shard.putBacklogCursor(
          session, cursor == null ? BacklogCursor.of(source, offset) : cursor.withOffset(offset));
    }
  }

  private static boolean isInBacklog(Session session, ShardId source, long offset) {
    BacklogCursor cursor = session.findBacklogCursor(source);
    return cursor != null && cursor.offset() <= offset;
  }

  private void movePosition(ActiveSubscription subscription, long position) {
    SubscriberSet set = subscription.set;
    long previousPosition = subscription.queuePosition;
    subscription.queuePosition = position;
    if (set != null) {
      set.countReader(previousPosition, -1);
      set.countReader(position, 1);
      if (set.queue != null) {
        shrinkQueue(set.queue, FilterQueue::trimRecords);
      }
    }
  }

  private void shrinkQueue(FilterQueue queue, Consumer<FilterQueue> removal) {
    recordCount -= queue.getSize();
    removal.accept(queue);
    recordCount += queue.getSize();
    if (queue.getSize() == 0) {
      queuesByFilter.remove(queue.getFilter());
      queue.getSubscribers().queue = null;
      index.removeSetIfUnused(queue.getSubscribers());
    }
  }

  private FilterQueue getQueue(String filter) {
    return requireNonNull(queuesByFilter.get(filter), () -> "filter=" + filter + " has no queue");
  }
}
