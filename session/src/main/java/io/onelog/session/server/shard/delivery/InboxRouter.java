package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.replication.Replica;
import io.onelog.session.server.protocol.AppendNotice;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.routing.RouteTarget;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionMetrics;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.outbox.RoutingRecorder;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.DeliveryOptions;
import io.onelog.session.server.state.EntryReservation;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.PublishOptions;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SubscriberSet;
import io.onelog.session.server.state.SubscriptionRing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the live records that match a shard's subscriptions into references: in the inboxes of a
 * few sessions, or else in the queues of the matching filters.
 */
public final class InboxRouter implements RouteTarget {
  private static final Comparator<ActiveSubscription> BY_SESSION =
      Comparator.comparingLong(subscription -> subscription.getSession().getSessionId());

  private final int maxDirectSubscriptions;
  private final QueueWriter queues;
  private final SessionMetrics metrics;
  private final Replica replica;
  private final OperationLog log;
  private final StreamCursors cursors;
  private final InboxPolicy policy;
  private final MemoryAdmission memory;
  private final ReceiverTable receivers;
  private final Dispatcher dispatcher;
  private final EntryReserver reserver;
  private final Consumer<Session> onRoutedToGroup;
  private final RoutingRecorder recorder;

  // The outcome of the record being routed.
  private final List<ActiveSubscription> matches = new ArrayList<>();
  private final List<SessionOperation.Recipient> recipients = new ArrayList<>();
  private final List<Long> overflowedSessionIds = new ArrayList<>();
  private final List<Session> routedGroups = new ArrayList<>();
  private final List<Receiver> recipientReceivers = new ArrayList<>();
  private final List<Receiver> overflowedReceivers = new ArrayList<>();

  public InboxRouter(
      SessionShardContext context,
      Replica replica,
      SessionShardState state,
      OperationLog log,
      StreamCursors cursors,
      InboxPolicy policy,
      MemoryAdmission memory,
      ReceiverTable receivers,
      Dispatcher dispatcher,
      EntryReserver reserver,
      Consumer<Session> onRoutedToGroup,
      RoutingRecorder recorder) {
    this.recorder = recorder;
    this.onRoutedToGroup = onRoutedToGroup;
    this.metrics = context.metrics();
    this.replica = replica;
    this.log = log;
    this.cursors = cursors;
    this.policy = policy;
    this.memory = memory;
    this.receivers = receivers;
    this.dispatcher = dispatcher;
    this.reserver = reserver;
    maxDirectSubscriptions = context.config().routing().maxDirectSubscriptions();
    queues = new QueueWriter(context, state, log, policy, this::onRecordQueued);
  }

  @Override
  public boolean isWritable() {
    return replica.isWritable() && memory.admitRouting();
  }

  @Override
  public long @Nullable [] getPositions(int streamId) {
    return cursors.getPositions(streamId);
  }

  @Override
  public boolean isWaitingForPositions(int streamId) {
    return cursors.isPinned(streamId);
  }

  @Override
  public void onPositionsAdvanced(int streamId) {
    cursors.completeBarriers();
  }

  @Override
  public void skipDeletedRecords(ShardId source, long offset, long endOffset) {
    reserver.discardDeletedRecords(source, endOffset);
    recorder.recordDeletedRecords(source, offset, endOffset);
  }

  @Override
  public void countUnroutedRecord() {
    recorder.countUnroutedRecord();
  }

  @Override
  public void onStreamsChanged() {
    cursors.reconcileStreams();
  }

  @Override
  public void reserveEntry(
      ShardId source,
      int leaderEpoch,
      AppendNotice.Appended record,
      ActiveSubscription subscription) {
    Session session = subscription.getSession();
    DeliveryOptions options =
        new PublishOptions(record.qos(), record.retain(), record.publisherId())
            .mergeSubscriptions(List.of(subscription));
    if (options != null
        && options.qos() > 0
        && reserver.canReserve(source, record.offset())
        && session.findBacklogCursor(source) == null
        && FilterQueues.findFirstQueuedOffset(session, source) == Long.MAX_VALUE
        && hasRoom(subscription, source)) {
      reserver.reserveEntry(source, record.offset(), leaderEpoch, session, options);
    }
  }

  @Override
  public boolean hasReservation(Session session, ShardId source) {
    return cursors.hasReservation(session, source);
  }

  @Override
  public void routeMessage(
      ShardId source, SourceMessage message, List<IndexEntry> entries, boolean isHome) {
    EntryReservation confirmed = reserver.resolveReservations(source, message);
    if (confirmed != null) {
      routeReservedMessage(confirmed, message, entries);
      return;
    }
    boolean isDirect = collectDirectMatches(source, entries);
    boolean isReported = recorder.recordRouting(source, message, entries, isDirect, isHome);
    if (isDirect) {
      routeToInboxes(source, message);
    } else {
      queues.enqueueMessage(source, message, entries, isReported);
    }
    matches.clear();
  }

  /**
   * Any other matching session has subscribed since the reservation. It gets its own cursor,
   * because a queue of the same filter would give the reserved session the record again.
   */
  private void routeReservedMessage(
      EntryReservation confirmed, SourceMessage message, List<IndexEntry> entries) {
    ShardId source = confirmed.source();
    for (IndexEntry entry : entries) {
      if (entry instanceof SubscriberSet set) {
        addMatches(set.getConnected());
        addMatches(set.getOffline());
      } else {
        matches.add((ActiveSubscription) entry);
      }
    }
    SortedMap<Long, Session> othersById = new TreeMap<>();
    for (ActiveSubscription match : matches) {
      Session session = match.getSession();
      if (session.getSessionId() != confirmed.sessionId()
          && session.findBacklogCursor(source) == null) {
        othersById.put(session.getSessionId(), session);
      }
    }
    matches.clear();
    reserver.routeEntry(
        confirmed,
        message,
        new SessionOperation.Route(
            source, message.offset(), List.of(), List.copyOf(othersById.keySet())));
    for (Session session : othersById.values()) {
      Receiver receiver = receivers.findActiveReceiver(session);
      if (receiver != null) {
        dispatcher.scheduleRefill(receiver);
      } else if (session.isShareGroup()) {
        onRoutedToGroup.accept(session);
      }
    }
  }

  private boolean hasRoom(ActiveSubscription subscription, ShardId source) {
    Session session = subscription.getSession();
    return policy.hasRoomForLiveRecord(session)
        && !policy.getPauser().isPaused(subscription, source)
        && !cursors.getTakeoverOrder().isBlocked(session, source);
  }

  /**
   * Fills {@link #matches} from {@code entries}, and returns false if the record must be queued.
   */
  private boolean collectDirectMatches(ShardId source, List<IndexEntry> entries) {
    for (IndexEntry entry : entries) {
      if (entry instanceof SubscriberSet set) {
        if (set.getOffline().getSize() > 1
            || matches.size() + set.getSize() > maxDirectSubscriptions
            || (set.getSize() > 1 && !memory.hasRoomForBroadcastCursors())) {
          return false;
        }
        addMatches(set.getConnected());
        addMatches(set.getOffline());
      } else {
        matches.add((ActiveSubscription) entry);
      }
    }
    if (matches.size() > maxDirectSubscriptions) {
      return false;
    }
    matches.sort(BY_SESSION);
    Session previous = null;
    for (ActiveSubscription match : matches) {
      Session session = match.getSession();
      if (!session.equals(previous)
          && session.findBacklogCursor(source) == null
          && FilterQueues.findFirstQueuedOffset(session, source) != Long.MAX_VALUE) {
        return false;
      }
      previous = session;
    }
    return true;
  }

  private void addMatches(SubscriptionRing ring) {
    for (int count = ring.getSize(); count > 0; count--) {
      matches.add(ring.rotateFirst());
    }
  }

  private void onRecordQueued(Session session) {
    Receiver receiver = receivers.findActiveReceiver(session);
    if (receiver != null) {
      dispatcher.requestQueuedRecords(receiver);
    } else if (session.isShareGroup()) {
      onRoutedToGroup.accept(session);
    }
  }

  private void routeToInboxes(ShardId source, SourceMessage message) {
    int start = 0;
    for (int end = 1; end <= matches.size(); end++) {
      Session session = matches.get(start).getSession();
      if (end == matches.size() || !matches.get(end).getSession().equals(session)) {
        addSession(session, source, message, matches.subList(start, end));
        start = end;
      }
    }
    if (recipients.isEmpty() && overflowedSessionIds.isEmpty()) {
      return;
    }
    log.appendOperation(
        new SessionOperation.Route(source, message.offset(), recipients, overflowedSessionIds));
    for (Receiver receiver : recipientReceivers) {
      dispatcher.addRoutedMessage(receiver, message);
    }
    overflowedReceivers.forEach(dispatcher::scheduleRefill);
    routedGroups.forEach(onRoutedToGroup);
    routedGroups.clear();
    recipients.clear();
    overflowedSessionIds.clear();
    recipientReceivers.clear();
    overflowedReceivers.clear();
  }

  private void addSession(
      Session session,
      ShardId source,
      SourceMessage message,
      List<ActiveSubscription> subscriptions) {
    DeliveryOptions options =
        PublishOptions.of(message.message()).mergeSubscriptions(subscriptions);
    if (options == null || session.findBacklogCursor(source) != null) {
      return;
    }
    if (options.qos() == 0 && !session.isConnected()) {
      metrics.offlineQos0Messages.increment();
      return;
    }
    boolean hasRoom = hasRoom(subscriptions.getFirst(), source);
    if (hasRoom) {
      recipients.add(new SessionOperation.Recipient(session.getSessionId(), options));
    } else {
      metrics.inboxOverflows.increment();
      overflowedSessionIds.add(session.getSessionId());
    }
    Receiver receiver = receivers.findActiveReceiver(session);
    if (receiver != null) {
      (hasRoom ? recipientReceivers : overflowedReceivers).add(receiver);
    } else if (session.isShareGroup()) {
      routedGroups.add(session);
    }
  }
}
