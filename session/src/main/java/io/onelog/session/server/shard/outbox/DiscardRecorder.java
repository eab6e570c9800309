package io.onelog.session.server.shard.outbox;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Membership;
import io.onelog.session.server.state.QueuedDelivery;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.ShareChange;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reports the commands that an operation discards without naming them. */
public final class DiscardRecorder {
  /** The further queued records of a session are reported as ranges. */
  private static final int MAX_QUEUED_EVENT_COUNT = 1024;

  private final SessionShardContext context;
  private final SessionShardState state;
  private final OperationLog log;
  private final OutcomeRecorder outcomes;
  private final IntFunction<long @Nullable []> positionLookup;

  /** {@code positionLookup} gives the next offsets to route in a stream that the shard reads. */
  public DiscardRecorder(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      OutcomeRecorder outcomes,
      IntFunction<long @Nullable []> positionLookup) {
    this.log = log;
    this.context = context;
    this.state = state;
    this.outcomes = outcomes;
    this.positionLookup = positionLookup;
  }

  /** Must be called before {@code operation} is applied. */
  public void observeOperation(SessionOperation operation) {
    if (!state.getEvents().reportsAnyStream()) {
      return;
    }
    switch (operation) {
      case SessionOperation.EndConnection end ->
          recordConnectionEnd(getSession(end.sessionId()), end.startedSequence());
      case SessionOperation.EndSession end -> {
        Session session = getSession(end.sessionId());
        recordInbox(session, DeliveryResult.SESSION_ENDED);
        recordSubscriptionEnd(session, null, DeliveryResult.SESSION_ENDED);
      }
      case SessionOperation.Unsubscribe unsubscribe ->
          recordSubscriptionEnd(
              getSession(unsubscribe.sessionId()),
              unsubscribe.filter(),
              DeliveryResult.UNSUBSCRIBED);
      case SessionOperation.Dequeue dequeue ->
          recordStaleRecords(getSession(dequeue.sessionId()), dequeue.maxCount());
      case SessionOperation.DropBacklog drop ->
          recordDeletedBacklog(getSession(drop.sessionId()), drop.streamId());
      case SessionOperation.Share(ShareChange.DiscardQueue discard) ->
          recordInbox(getSession(discard.groupSessionId()), DeliveryResult.UNSUBSCRIBED);
      default -> {}
    }
  }

  private void recordConnectionEnd(Session session, long startedSequence) {
    Map<Long, List<Long>> sentLeasesByMemberId = new TreeMap<>();
    for (long sequence : session.getInbox().listSequences()) {
      int qos = requireNonNull(session.getInbox().getEntry(sequence)).options().qos();
      boolean mayBeSent = sequence < Math.max(startedSequence, session.getStartedSequence());
      // An entry of a shared subscription goes to another member, unless it is sent at QoS 0 or 2.
      Membership holder = state.getShares().findLeaseHolder(session, sequence);
      boolean isLeased = holder != null;
      if (holder != null && qos == 1 && mayBeSent) {
        sentLeasesByMemberId
            .computeIfAbsent(holder.getMemberId(), _ -> new ArrayList<>())
            .add(holder.getLeaseNumber(sequence));
      }
      if (qos == 0 ? mayBeSent || !isLeased : qos == 1 && mayBeSent && isLeased) {
        outcomes.recordEntry(
            session,
            sequence,
            qos == 0 && mayBeSent ? DeliveryResult.QOS_0 : DeliveryResult.OFFLINE,
            0,
            mayBeSent);
      }
    }
    if (context.versionGate().isActive(ClusterVersion.V4)) {
      sentLeasesByMemberId.forEach(
          (memberId, numbers) ->
              log.bufferOperation(
                  new SessionOperation.Share(new ShareChange.MarkLeasesSent(memberId, numbers))));
    }
    if (FilterQueues.hasQueuedRecords(session)) {
      Set<String> endedFilters =
          session.getSubscriptions().stream()
              .filter(subscription -> !subscription.readsQueueOffline())
              .map(ActiveSubscription::getFilter)
              .collect(Collectors.toSet());
      if (!endedFilters.isEmpty()) {
        bypassMixedQueues(session, endedFilters::contains);
        recordUnread(
            session, endedFilters::contains, new TreeMap<>(), DeliveryResult.OFFLINE, null);
      }
    }
  }

  private void recordStaleRecords(Session session, int dequeueCount) {
    if (!FilterQueues.mayHaveStaleRecords(session)) {
      return;
    }
    for (QueuedDelivery queued : listQueuedDeliveries(session, dequeueCount)) {
      if (queued.isStale()) {
        outcomes.recordUnsent(session, queued.source(), queued.offset(), DeliveryResult.OFFLINE);
      }
    }
  }

  private void recordInbox(Session session, DeliveryResult result) {
    for (long sequence : session.getInbox().listSequences()) {
      outcomes.recordEntry(session, sequence, result, 0, sequence < session.getStartedSequence());
    }
  }

  /**
   * Reports what is queued or behind a cursor, for {@code filter} alone or else for all filters.
   */
  private void recordSubscriptionEnd(
      Session session, @Nullable String filter, DeliveryResult result) {
    if (filter != null) {
      bypassMixedQueues(session, filter::equals);
    }
    Map<ShardId, Long> rangeOffsets = new TreeMap<>();
    for (BacklogCursor cursor : session.getBacklog()) {
      if (filter == null) {
        rangeOffsets.put(cursor.source(), cursor.offset());
      } else if (overlapsStream(session, filter, cursor.source())) {
        rangeOffsets.put(
            cursor.source(),
            Math.max(cursor.offset(), cursor.startOffsets().getOrDefault(filter, 0L)));
      }
    }
    recordUnread(
        session, each -> filter == null || filter.equals(each), rangeOffsets, result, filter);
  }

  /**
   * A record that stays queued may become a range, whose cursor then meets the later records of all
   * filters. So a cursor takes over each source in which such a record precedes one of an ending
   * filter, and reports both.
   */
  private void bypassMixedQueues(Session session, Predicate<String> isEnding) {
    Set<ShardId> keptSources = new HashSet<>();
    Set<ShardId> mixedSources = new TreeSet<>();
    for (QueuedDelivery queued : listQueuedDeliveries(session, Integer.MAX_VALUE)) {
      if (!queued.filters().stream().allMatch(isEnding)) {
        keptSources.add(queued.source());
      } else if (keptSources.contains(queued.source())
          && outcomes.mayReportFrom(queued.source(), queued.offset())) {
        mixedSources.add(queued.source());
      }
    }
    mixedSources.forEach(
        source ->
            log.bufferOperation(new SessionOperation.BypassQueues(session.getSessionId(), source)));
  }

  /**
   * Reports the records that only the queues of ending filters have, and the ranges from {@code
   * rangeOffsets} on.
   */
  private void recordUnread(
      Session session,
      Predicate<String> isEnding,
      Map<ShardId, Long> rangeOffsets,
      DeliveryResult result,
      @Nullable String filter) {
    int remainingCount = MAX_QUEUED_EVENT_COUNT;
    for (QueuedDelivery queued : listQueuedDeliveries(session, Integer.MAX_VALUE)) {
      if (!queued.filters().stream().allMatch(isEnding)) {
        continue;
      }
      BacklogCursor cursor = session.findBacklogCursor(queued.source());
      if (cursor != null && cursor.offset() <= queued.offset()) {
        continue;
      }
      if (queued.isRange() || remainingCount-- <= 0) {
        rangeOffsets.merge(queued.source(), queued.offset(), Math::min);
      } else if (queued.options() != null
          && queued.offset() < rangeOffsets.getOrDefault(queued.source(), Long.MAX_VALUE)) {
        outcomes.recordUnsent(
            session,
            queued.source(),
            queued.offset(),
            queued.isStale() ? DeliveryResult.OFFLINE : result);
      }
    }
    boolean mayGetRecords =
        result == DeliveryResult.OFFLINE
            || (filter != null && session.getSubscriptions().size() > 1);
    rangeOffsets.forEach(
        (source, offset) -> {
          if (!mayGetRecords) {
            outcomes.recordRange(session, source, offset, getPosition(source), result, filter);
          } else if (filter == null || !isCoveredByOtherFilter(session, filter, source, offset)) {
            outcomes.recordRangeAfterDeliveries(
                session, source, offset, getPosition(source), result, filter);
          }
        });
  }

  /**
   * Returns whether another subscription reads every record of {@code filter} from {@code offset}
   * on.
   */
  private static boolean isCoveredByOtherFilter(
      Session session, String filter, ShardId source, long offset) {
    BacklogCursor cursor = session.findBacklogCursor(source);
    return cursor != null
        && cursor.offset() <= offset
        && session.getSubscriptions().stream()
            .anyMatch(
                other ->
                    !other.getFilter().equals(filter)
                        && !other.getOptions().noLocal()
                        && !other.getOptionsAt(source, offset).noLocal()
                        && cursor.hasStarted(other.getFilter(), offset)
                        && TopicFilter.includesFilter(other.getFilter(), filter));
  }

  /** A backlog in any other unused stream was reported with the last unsubscription. */
  private void recordDeletedBacklog(Session session, int streamId) {
    for (BacklogCursor cursor : session.getBacklog()) {
      ShardId source = cursor.source();
      if (source.streamId() == streamId && context.logReader().isSourceDeleted(source)) {
        outcomes.recordRange(
            session, source, cursor.offset(), getPosition(source), DeliveryResult.DELETED, null);
      }
    }
  }

  private List<QueuedDelivery> listQueuedDeliveries(Session session, int maxCount) {
    List<QueuedDelivery> deliveries =
        FilterQueues.hasQueuedRecords(session)
            ? FilterQueues.listQueuedDeliveries(session, maxCount)
            : List.of();
    context.loop().getWorkBudget().charge(deliveries.size() / QueuedDelivery.COUNT_PER_WORK_UNIT);
    return deliveries;
  }

  private boolean overlapsStream(Session session, String filter, ShardId source) {
    StreamInterest interest = context.router().getInterests().findInterest(source.streamId());
    return interest != null
        && !interest
            .selectFilters(List.of(requireNonNull(session.findSubscription(filter))))
            .topicFilters()
            .isEmpty();
  }

  private long getPosition(ShardId source) {
    long[] positions = positionLookup.apply(source.streamId());
    return positions == null ? 0 : positions[source.index()];
  }

  private Session getSession(long sessionId) {
    return requireNonNull(state.findSession(sessionId));
  }
}
