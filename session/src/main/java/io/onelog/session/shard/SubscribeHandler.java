package io.onelog.session.shard;

import io.onelog.session.SubscribeResult;
import io.onelog.session.Subscription;
import io.onelog.session.protocol.Event;
import io.onelog.session.routing.StreamInterest;
import io.onelog.session.routing.StreamInterests;
import io.onelog.session.state.ActiveSubscription;
import io.onelog.session.state.Operation;
import io.onelog.session.state.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Adds and removes subscriptions. A subscription starts at the shard's cursors, so it stores no
 * offsets: a new filter waits until routing has passed everything acknowledged before it arrived.
 */
final class SubscribeHandler {
  private final ShardContext context;
  private final StreamInterests interests;
  private final OperationLog log;
  private final StreamCursors cursors;

  SubscribeHandler(ShardContext context, OperationLog log, StreamCursors cursors) {
    this.context = context;
    this.interests = context.router().getInterests();
    this.log = log;
    this.cursors = cursors;
  }

  void handleSubscribe(Attachment attachment, List<Subscription> subscriptions) {
    new PendingSubscribe(attachment, subscriptions).start();
  }

  void handleUnsubscribe(Attachment attachment, List<String> filters) {
    Session session = attachment.session;
    List<Boolean> existed = new ArrayList<>();
    for (String filter : filters) {
      existed.add(session.findSubscription(filter) != null);
      if (existed.getLast()) {
        log.appendOperation(new Operation.Unsubscribe(session.getSessionId(), filter));
      }
    }
    replyAfterCommit(
        attachment,
        new Event.Unsubscribed(attachment.connectionId, existed, session.hasNoLocalSubscription()));
  }

  private SubscribeResult addSubscription(Session session, Subscription subscription) {
    ActiveSubscription existing = session.findSubscription(subscription.filter());
    if (isShared(subscription)) {
      context.metrics().refusedSubscriptions.increment();
      return SubscribeResult.SHARED_NOT_SUPPORTED;
    }
    if (existing == null
        && session.getSubscriptions().size() >= context.config().limits().maxSubscriptions()) {
      context.metrics().refusedSubscriptions.increment();
      return SubscribeResult.QUOTA_EXCEEDED;
    }
    if (existing == null || !existing.getOptions().equals(subscription)) {
      // After a failover, routing restarts at the cursors, which must not precede the subscription.
      cursors.checkpointAllStreams();
      log.appendOperation(new Operation.Subscribe(session.getSessionId(), subscription));
    }
    return SubscribeResult.GRANTED;
  }

  private void replyAfterCommit(Attachment attachment, Event reply) {
    log.runAfterCommit(() -> attachment.channel.sendEvent(reply));
  }

  private static boolean isShared(Subscription subscription) {
    return subscription.filter().startsWith("$share/");
  }

  /** One SUBSCRIBE, waiting for a barrier in each stream that its new filters overlap. */
  private final class PendingSubscribe {
    private final Attachment attachment;
    private final List<Subscription> subscriptions;
    private final List<String> newFilters;
    private final SortedSet<Integer> streamIds = new TreeSet<>();
    private final int nextStreamId = interests.getNextStreamId();
    private int remainingBarrierCount;

    PendingSubscribe(Attachment attachment, List<Subscription> subscriptions) {
      this.attachment = attachment;
      this.subscriptions = subscriptions;
      int freeCount =
          context.config().limits().maxSubscriptions()
              - attachment.session.getSubscriptions().size();
      newFilters =
          subscriptions.stream()
              .filter(subscription -> !isShared(subscription))
              .map(Subscription::filter)
              .filter(filter -> attachment.session.findSubscription(filter) == null)
              .distinct()
              .limit(Math.max(0, freeCount))
              .toList();
    }

    void start() {
      for (String filter : newFilters) {
        for (StreamInterest interest : interests.reserveFilter(filter)) {
          streamIds.add(interest.getStreamId());
        }
      }
      remainingBarrierCount = streamIds.size() + 1;
      for (int streamId : streamIds) {
        cursors.pinStream(streamId, 1);
        cursors.awaitBarrier(streamId, this::countBarrier);
      }
      countBarrier();
    }

    private void countBarrier() {
      if (--remainingBarrierCount > 0) {
        return;
      }
      if (attachment.isActive() && nextStreamId != interests.getNextStreamId()) {
        // A stream was created meanwhile, and the filters need a barrier there too.
        handleSubscribe(attachment, subscriptions);
      } else if (attachment.isActive()) {
        addSubscriptions();
      }
      newFilters.forEach(interests::releaseFilter);
      streamIds.forEach(streamId -> cursors.pinStream(streamId, -1));
    }

    private void addSubscriptions() {
      Session session = attachment.session;
      List<SubscribeResult> results = new ArrayList<>();
      subscriptions.forEach(subscription -> results.add(addSubscription(session, subscription)));
      replyAfterCommit(
          attachment,
          new Event.Subscribed(attachment.connectionId, results, session.hasNoLocalSubscription()));
    }
  }
}
