package io.onelog.session.server.shard.outbox;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.DeliveryOptions;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.PublishOptions;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SubscriberSet;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.TopicFilter;
import io.onelog.stream.record.Slice;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Records what routing decides about a command before it reaches an inbox or a queue. */
public final class RoutingRecorder {
  /**
   * Bounds the work of one task. The events for more offline QoS 0 subscriptions are counted in a
   * gap.
   */
  private static final int MAX_OFFLINE_EVENT_COUNT = 8192;

  private final SessionShardContext context;

  private final OperationLog log;
  private final Outbox outbox;
  private final OutcomeRecorder outcomes;

  public RoutingRecorder(
      SessionShardContext context, OperationLog log, Outbox outbox, OutcomeRecorder outcomes) {
    this.context = context;

    this.log = log;
    this.outbox = outbox;
    this.outcomes = outcomes;
  }

  /**
   * Precedes the operation that routes {@code message}, if there is one, and returns whether the
   * record has outcomes.
   *
   * @param matches empty only if this is the home shard of the record's key
   * @param isDirect whether the record bypasses the queues
   */
  public boolean recordRouting(
      ShardId source,
      SourceMessage message,
      List<IndexEntry> matches,
      boolean isDirect,
      boolean isHome) {
    StreamInterest interest = context.router().getInterests().findInterest(source.streamId());
    outcomes.markIfUndecided(source, message);
    if (interest == null || !outcomes.isReported(source, message.offset())) {
      return false;
    }
    boolean hasSubscriber = hasSubscriber(matches, message);
    if (hasSubscriber
        && isHome
        && isDirect
        && matches.size() == 1
        && matches.getFirst() instanceof ActiveSubscription only
        && only.getSession().isConnected()) {
      // The delivery caches the command.
      return true;
    }
    int startBytes = log.getBufferedBytes();
    outcomes.cacheCommand(source, message);
    if (isHome && !hasSubscriber) {
      Slice key = interest.decodeKey(message.message().topic());
      outcomes.recordUnmatched(key.isNull() ? null : key.toByteArray(), source, message.offset());
    } else if (!isHome && hasSubscriber) {
      outbox.bufferChange(new EventChange.MarkMatched(source, message.offset()));
    }
    List<Long> cursorSessionIds = new ArrayList<>(0);
    for (Session session : findSkippedSessions(source, message, matches, isDirect)) {
      if (FilterQueues.findFirstQueuedOffset(session, source) == Long.MAX_VALUE) {
        outcomes.recordUnsent(session, source, message.offset(), DeliveryResult.OFFLINE);
      } else {
        // Its queued records may become a range that includes this one, so a cursor decides in
        // either case.
        cursorSessionIds.add(session.getSessionId());
      }
    }
    if (log.getBufferedBytes() != startBytes || !cursorSessionIds.isEmpty()) {
      // A new leader must not route the record again.
      log.bufferOperation(
          new SessionOperation.Route(source, message.offset(), List.of(), cursorSessionIds));
    }
    return true;
  }

  /** A No Local subscription does not match the messages of its own session. */
  private static boolean hasSubscriber(List<IndexEntry> matches, SourceMessage message) {
    if (message.message().properties().publisherId() == MessageProperties.NO_PUBLISHER) {
      return !matches.isEmpty();
    }
    List<ActiveSubscription> subscriptions = new ArrayList<>();
    for (IndexEntry match : matches) {
      if (!(match instanceof SubscriberSet set)) {
        subscriptions.add((ActiveSubscription) match);
      } else if (set.getSize() > 1) {
        return true;
      } else {
        set.getConnected().forEachMember(subscriptions::add);
        set.getOffline().forEachMember(subscriptions::add);
      }
    }
    return PublishOptions.of(message.message()).mergeSubscriptions(subscriptions) != null;
  }

  /**
   * Reports a range of {@code source} that was deleted before it was routed, and logs that it is
   * passed.
   */
  public void recordDeletedRecords(ShardId source, long offset, long endOffset) {
    if (outcomes.mayReportFrom(source, offset)) {
      outcomes.recordRange(null, source, offset, endOffset, DeliveryResult.DELETED, null);
      log.appendOperation(new SessionOperation.Route(source, endOffset - 1, List.of(), List.of()));
    }
  }

  /** Counts in a gap a record whose stream was deleted before it was routed. */
  public void countUnroutedRecord() {
    outbox.countLostEvents(EventQueue.Id.DELIVERIES, 1);
  }

  /**
   * Returns the offline sessions that would get {@code message} at QoS 0, and for which nothing
   * keeps it.
   */
  private Set<Session> findSkippedSessions(
      ShardId source, SourceMessage message, List<IndexEntry> matches, boolean isDirect) {
    Set<Session> sessions = new LinkedHashSet<>();
    Consumer<ActiveSubscription> collector =
        subscription -> {
          if ((isDirect || !subscription.isReadingQueue())
              && mayGetQos0(subscription, message)
              && isSkipped(subscription.getSession(), source, message, isDirect)) {
            sessions.add(subscription.getSession());
          }
        };
    for (IndexEntry match : matches) {
      if (match instanceof SubscriberSet set) {
        int count = isDirect ? set.getOffline().getSize() : set.getSize() - set.getReaderCount();
        if (sessions.size() + count > MAX_OFFLINE_EVENT_COUNT) {
          outbox.countLostEvents(EventQueue.Id.DELIVERIES, count);
        } else if (count > 0) {
          set.getOffline().forEachMember(collector);
        }
      } else {
        collector.accept((ActiveSubscription) match);
      }
    }
    return sessions;
  }

  /** Returns false if {@code subscription} alone ensures a higher QoS. */
  private static boolean mayGetQos0(ActiveSubscription subscription, SourceMessage message) {
    return message.message().qos() == 0
        || subscription.getOptions().qos() == 0
        || subscription.getOptions().noLocal();
  }

  private static boolean isSkipped(
      Session session, ShardId source, SourceMessage message, boolean isDirect) {
    if (session.isConnected() || session.findBacklogCursor(source) != null) {
      return false;
    }
    List<ActiveSubscription> subscriptions =
        session.getSubscriptions().stream()
            .filter(each -> TopicFilter.matches(each.getFilter(), message.message().topic()))
            .toList();
    DeliveryOptions options =
        PublishOptions.of(message.message()).mergeSubscriptions(subscriptions);
    return options != null
        && options.qos() == 0
        && (isDirect || subscriptions.stream().noneMatch(ActiveSubscription::isReadingQueue));
  }
}
