package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamKind;
import io.onelog.session.SharedFilter;
import io.onelog.session.SubscribeResult;
import io.onelog.session.Subscription;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SubscriptionQuota;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Adds and removes subscriptions, and queues the retained messages that they ask for. */
public final class SubscribeHandler {
  private static final int SEND_RETAINED_ALWAYS = 0;
  private static final int SEND_RETAINED_IF_NEW = 1;

  private final SessionShardContext context;
  private final SessionShardState state;
  private final MemoryAdmission memory;
  private final OperationLog log;
  private final StreamCursors cursors;
  private final Dispatcher dispatcher;
  private final EntryReserver reserver;
  private final SharedSubscriptions members;

  public SubscribeHandler(
      SessionShardContext context,
      SessionShardState state,
      MemoryAdmission memory,
      OperationLog log,
      StreamCursors cursors,
      Dispatcher dispatcher,
      EntryReserver reserver,
      SharedSubscriptions members) {
    this.context = context;
    this.state = state;
    this.memory = memory;
    this.log = log;
    this.cursors = cursors;
    this.dispatcher = dispatcher;
    this.reserver = reserver;
    this.members = members;
  }

  public void handleSubscribe(Receiver receiver, SessionRequest.Subscribe request) {
    Session session = receiver.session;
    if (!context.access().isUpToDate()
        && !request.subscriptions().stream()
            .allMatch(
                subscription -> context.access().canSubscribe(session, subscription.filter()))) {
      retrySubscribe(receiver, request);
      return;
    }
    Set<String> newFilters = new HashSet<>();
    SubscriptionQuota quota =
        new SubscriptionQuota(
            session, state.getShares(), context.config().limits().maxSubscriptions());
    Predicate<String> admitsShape =
        context.router().getInterests().getShapeLimit().createAdmission(session);
    List<SubscribeResult> results = new ArrayList<>();
    Map<String, Subscription> granted = new LinkedHashMap<>();
    for (Subscription subscription : request.subscriptions()) {
      String filter = subscription.filter();
      if (!context.access().canSubscribe(session, filter)) {
        results.add(SubscribeResult.NOT_AUTHORIZED);
        continue;
      }
      if (!hasSubscription(session, filter)
          && !newFilters.contains(filter)
          && quota.tryAddFilter(filter)
          && admitsShape.test(
              SharedFilter.isShared(filter) ? SharedFilter.getTopicFilter(filter) : filter)) {
        newFilters.add(filter);
      }
      if (newFilters.contains(filter) || hasSubscription(session, filter)) {
        granted.put(filter, subscription);
        results.add(SubscribeResult.GRANTED);
      } else {
        context.metrics().refusedSubscriptions.increment();
        results.add(SubscribeResult.QUOTA_EXCEEDED);
      }
    }
    // The barrier also tells which stream shards have retained messages.
    List<String> barrierFilters =
        granted.values().stream()
            .filter(subscription -> !SharedFilter.isShared(subscription.filter()))
            .filter(
                subscription ->
                    newFilters.contains(subscription.filter())
                        || (subscription.noLocal() && !session.hasNoLocalSubscription())
                        || subscription.retainHandling() == SEND_RETAINED_ALWAYS)
            .map(Subscription::filter)
            .toList();
    new SubscribeBarrier(
            context.router().getInterests(),
            cursors,
            barrierFilters,
            newFilters::contains,
            receiver::isActive,
            barrier -> {
              Set<String> refusedFilters =
                  findFiltersWithoutMemory(session, granted.values(), barrier);
              granted.keySet().removeAll(refusedFilters);
              for (int index = 0; index < results.size(); index++) {
                if (refusedFilters.contains(request.subscriptions().get(index).filter())) {
                  results.set(index, SubscribeResult.QUOTA_EXCEEDED);
                }
              }
              addSubscriptions(session, request.callNumber(), granted.values(), barrier);
              members.joinGroups(
                  session,
                  granted.values(),
                  () -> {
                    replyAfterCommit(
                        receiver,
                        new SessionEvent.Subscribed(
                            receiver.getConnectionId(), results, session.hasNoLocalSubscription()));
                    resumeBacklog(receiver);
                  });
            })
        .start();
  }

  private void retrySubscribe(Receiver receiver, SessionRequest.Subscribe request) {
    context
        .loop()
        .schedule(
            context.config().timeouts().heartbeatInterval(),
            () -> {
              if (receiver.isActive()) {
                handleSubscribe(receiver, request);
              }
            });
  }

  public void handleUnsubscribe(Receiver receiver, SessionRequest.Unsubscribe request) {
    Session session = receiver.session;
    reserver.cancelOwnReservations(session);
    List<Boolean> existed = recordUnsubscribe(session, request);
    for (String filter : request.filters()) {
      boolean exists = hasSubscription(session, filter);
      if (exists && SharedFilter.isShared(filter)) {
        members.leaveGroup(session, filter);
      } else if (exists) {
        log.appendOperation(new SessionOperation.Unsubscribe(session.getSessionId(), filter));
      }
    }
    replyAfterCommit(
        receiver,
        new SessionEvent.Unsubscribed(
            receiver.getConnectionId(), existed, session.hasNoLocalSubscription()));
    // A cursor may have been waiting for a queued record or a retained scan of a removed filter.
    resumeBacklog(receiver);
  }

  /**
   * Returns, per filter, whether a subscription existed at the first attempt of {@code request}.
   */
  private List<Boolean> recordUnsubscribe(Session session, SessionRequest.Unsubscribe request) {
    List<String> filters = request.filters();
    SessionOperation.RecordUnsubscribe last = session.getLastUnsubscribe();
    BitSet existed = new BitSet();
    if (last != null && last.callNumber() == request.callNumber()) {
      existed.or(BitSet.valueOf(last.existedBits()));
    } else {
      Set<String> removedFilters = new HashSet<>();
      for (int index = 0; index < filters.size(); index++) {
        String filter = filters.get(index);
        existed.set(index, hasSubscription(session, filter) && removedFilters.add(filter));
      }
      if (!existed.isEmpty()) {
        log.appendOperation(
            new SessionOperation.RecordUnsubscribe(
                session.getSessionId(), request.callNumber(), existed.toLongArray()));
      }
    }
    return IntStream.range(0, filters.size()).mapToObj(existed::get).toList();
  }

  private void resumeBacklog(Receiver receiver) {
    if (!receiver.session.getBacklog().isEmpty()) {
      dispatcher.dispatchAfterCommit(receiver);
    }
  }

  private boolean hasSubscription(Session session, String filter) {
    return session.findSubscription(filter) != null
        || state.getShares().findMembership(session, filter) != null;
  }

  /**
   * Runs after the barrier, so that no other request takes the memory before this one is logged.
   */
  private Set<String> findFiltersWithoutMemory(
      Session session, Collection<Subscription> subscriptions, SubscribeBarrier.Result barrier) {
    Set<String> refusedFilters = new HashSet<>();
    int subscriptionCount =
        session.getSubscriptions().size() + state.getShares().getMemberships(session).size();
    SubscribeAdmission admission = new SubscribeAdmission(memory, session, subscriptionCount);
    for (Subscription subscription : subscriptions) {
      String filter = subscription.filter();
      boolean isNew = !hasSubscription(session, filter);
      Set<ShardId> scanSources = new HashSet<>();
      if (requestsRetained(subscription, isNew)) {
        scanSources.addAll(listRetainedSources(session, filter, barrier));
      }
      if (!admission.admitSubscription(subscription, isNew, scanSources)) {
        context.metrics().refusedSubscriptions.increment();
        refusedFilters.add(filter);
      }
    }
    return refusedFilters;
  }

  private void addSubscriptions(
      Session session,
      long callNumber,
      Collection<Subscription> subscriptions,
      SubscribeBarrier.Result barrier) {
    List<SessionOperation> operations = new ArrayList<>();
    for (Subscription subscription : subscriptions) {
      String filter = subscription.filter();
      if (SharedFilter.isShared(filter)) {
        continue;
      }
      ActiveSubscription existing = session.findSubscription(filter);
      if (existing != null && !existing.getOptions().equals(subscription)) {
        operations.add(
            new SessionOperation.ReplaceSubscription(session.getSessionId(), subscription));
      }
      if (existing == null) {
        operations.add(new SessionOperation.Subscribe(session.getSessionId(), subscription));
      }
      if (requestsRetained(subscription, existing == null)
          && callNumber > session.getRetainedCallNumber()) {
        List<ShardId> sources = listRetainedSources(session, filter, barrier);
        // Unless its call number is logged, a replay would scan what has since arrived live.
        if (!sources.isEmpty() || existing == null) {
          operations.add(
              new SessionOperation.StartRetainedScan(
                  session.getSessionId(),
                  callNumber,
                  filter,
                  sources,
                  context.router().getInterests().hasGrownStream(),
                  0));
        }
      }
    }
    if (!operations.isEmpty()) {
      reserver.cancelOwnReservations(session);
      // After a failover, routing restarts at the cursors, which must not precede the subscription.
      cursors.checkpointAllStreams();
      log.appendOperations(operations);
    }
  }

  private static boolean requestsRetained(Subscription subscription, boolean isNew) {
    return subscription.retainHandling() == SEND_RETAINED_ALWAYS
        || (subscription.retainHandling() == SEND_RETAINED_IF_NEW && isNew);
  }

  private List<ShardId> listRetainedSources(
      Session session, String filter, SubscribeBarrier.Result barrier) {
    Set<ShardId> sources = new LinkedHashSet<>(barrier.listSkippedKeySources(filter));
    for (StreamInterest stream : barrier.getStreams(filter)) {
      // The stream may have been deleted during the barrier.
      if (context.router().getInterests().findInterest(stream.getStreamId()) != null) {
        sources.addAll(context.router().listRetainedSources(stream, filter));
      }
    }
    StreamInterest catchAll = context.router().getInterests().findCatchAll();
    if (catchAll != null
        && sources.stream().anyMatch(source -> source.streamId() == catchAll.getStreamId())) {
      // A scan marks where the older backlog ends, which may delete an inherited message.
      for (StreamInterest stream : barrier.getStreams(filter)) {
        if (StreamKind.isCreatedAfter(stream.getStreamId(), catchAll.getStreamId())
            && context.router().getInterests().findInterest(stream.getStreamId()) != null) {
          stream
              .streamKeyShards(filter)
              .mapToObj(index -> new ShardId(stream.getStreamId(), index))
              .filter(
                  source ->
                      session.findBacklogCursor(source) != null
                          || FilterQueues.findFirstQueuedOffset(session, source) != Long.MAX_VALUE)
              .forEach(sources::add);
        }
      }
    }
    return List.copyOf(sources);
  }

  private void replyAfterCommit(Receiver receiver, SessionEvent reply) {
    log.runAfterCommit(() -> receiver.getChannel().sendEvent(reply));
  }
}
