package io.onelog.session.server.shard.delivery;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamKind;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.RetainedScan;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a connection's {@link WithheldEntries} without dropping a message. While they are as many
 * as its inbox holds, each filter that the rules of a stream do not cover is <em>paused</em> there:
 * its records stay in the log, behind the session's cursor. The other filters go on from start
 * offsets of their own. A filter that overlaps a paused one is paused too, or a record that matches
 * both would be delivered twice.
 *
 * <p>An <em>inherited backlog</em> is one in the catch-all stream that may have topics of a newer
 * stream. It follows that stream's rules and precedes its records, so a filter is then paused in
 * all those streams or in none.
 */
final class FilterPauser {
  /** What determines the paused filters, besides the rules and the subscriptions. */
  record Scope(int streamId, InheritedBacklog inheritedBacklog) {}

  enum InheritedBacklog {
    NONE,
    PRESENT,
    /** Any filter may have older records behind that scan, so all pause in a newer stream. */
    BEHIND_PAUSED_SCAN
  }

  private final SessionShardContext context;
  private final SessionShardState state;
  private final ReceiverTable receivers;
  private final ToIntFunction<Session> getCapacity;

  FilterPauser(
      SessionShardContext context,
      SessionShardState state,
      ReceiverTable receivers,
      ToIntFunction<Session> getCapacity) {
    this.context = context;
    this.state = state;
    this.receivers = receivers;
    this.getCapacity = getCapacity;
  }

  int countWithheldEntries(Session session) {
    WithheldEntries withheld = findWithheldEntries(session);
    return withheld == null ? 0 : withheld.getCount();
  }

  boolean hasPausedFilter(Session session, ShardId source) {
    return !getPausedFilters(session, source.streamId()).isEmpty();
  }

  boolean isPaused(ActiveSubscription subscription, ShardId source) {
    return getPausedFilters(subscription.getSession(), source.streamId())
        .contains(subscription.getFilter());
  }

  /** Returns the subscriptions whose records of {@code source} may enter the inbox. */
  List<ActiveSubscription> listRunningSubscriptions(Session session, ShardId source) {
    Set<String> paused = getPausedFilters(session, source.streamId());
    if (paused.isEmpty()) {
      return session.getSubscriptions();
    }
    Set<String> running = listFilters(session, source.streamId());
    running.removeAll(paused);
    return session.getSubscriptions().stream()
        .filter(each -> running.contains(each.getFilter()))
        .toList();
  }

  /**
   * Returns the session's cursor in {@code source} at the offset that its running subscriptions
   * have reached. It is null if there is no such cursor, or if the retained scan of a paused filter
   * is next.
   */
  @Nullable BacklogCursor findRunningCursor(Session session, ShardId source) {
    BacklogCursor cursor = session.findBacklogCursor(source);
    if (cursor == null || !hasPausedFilter(session, source)) {
      return cursor;
    }
    long offset = Long.MAX_VALUE;
    for (ActiveSubscription running : listRunningSubscriptions(session, source)) {
      offset =
          Math.clamp(
              cursor.startOffsets().getOrDefault(running.getFilter(), 0L), cursor.offset(), offset);
    }
    RetainedScan scan = cursor.findFirstScan();
    boolean isScanPaused =
        scan != null && getPausedFilters(session, source.streamId()).contains(scan.filter());
    return offset < (isScanPaused ? cursor.getNextScanOffset() : Long.MAX_VALUE)
        ? cursor.withOffset(offset)
        : null;
  }

  private Set<String> getPausedFilters(Session session, int streamId) {
    WithheldEntries withheld = findWithheldEntries(session);
    if (withheld == null || withheld.getCount() < getCapacity.applyAsInt(session)) {
      return Set.of();
    }
    Scope scope = new Scope(streamId, classifyBacklog(session, streamId));
    return withheld.getPausedFilters(
        scope, session.getSubscriptions(), () -> findPausedFilters(session, scope));
  }

  private InheritedBacklog classifyBacklog(Session session, int streamId) {
    StreamInterest catchAll = context.router().getInterests().findCatchAll();
    int newestStreamId = context.router().getInterests().getNextStreamId() - 1;
    if (catchAll == null
        || streamId < catchAll.getStreamId()
        || StreamKind.isReservedId(streamId)
        || newestStreamId == catchAll.getStreamId()) {
      return InheritedBacklog.NONE;
    }
    InheritedBacklog result = InheritedBacklog.NONE;
    SessionOperation.SetTakeoverBounds bounds = state.getTakeoverBounds();
    for (int index = 0; index < catchAll.getShardCount(); index++) {
      ShardId source = new ShardId(catchAll.getStreamId(), index);
      long endOffset =
          bounds != null && newestStreamId < bounds.nextStreamId()
              ? bounds.endOffsets()[index]
              : Long.MAX_VALUE;
      BacklogCursor cursor = session.findBacklogCursor(source);
      RetainedScan scan = cursor == null ? null : cursor.findFirstScan();
      if (scan != null
          && streamId > source.streamId()
          && (scan.endOffset() < endOffset || requireNonNull(cursor).retainedScans().size() > 1)
          && getPausedFilters(session, source.streamId()).contains(scan.filter())) {
        return InheritedBacklog.BEHIND_PAUSED_SCAN;
      }
      if (scan != null
          || (cursor != null && cursor.offset() < endOffset)
          || FilterQueues.findFirstQueuedOffset(session, source) < endOffset) {
        result = InheritedBacklog.PRESENT;
      }
    }
    return result;
  }

  private Set<String> findPausedFilters(Session session, Scope scope) {
    Set<String> filters = listFilters(session, scope.streamId());
    if (scope.inheritedBacklog() == InheritedBacklog.BEHIND_PAUSED_SCAN) {
      return filters;
    }
    if (scope.inheritedBacklog() == InheritedBacklog.NONE) {
      return removeDeniedAndOverlapping(
          filters, filter -> context.access().canReceiveAll(session, filter, scope.streamId()));
    }
    int catchAllId = requireNonNull(context.router().getInterests().findCatchAll()).getStreamId();
    filters.retainAll(
        removeDeniedAndOverlapping(
            listFilters(session, catchAllId),
            filter -> context.access().canSubscribe(session, filter)));
    return filters;
  }

  /** Returns the filters that it removes from {@code running}. */
  private static Set<String> removeDeniedAndOverlapping(
      Set<String> running, Predicate<String> isAllowed) {
    List<String> paused = new ArrayList<>();
    running.removeIf(filter -> !isAllowed.test(filter) && paused.add(filter));
    for (int index = 0; index < paused.size(); index++) {
      String pausedFilter = paused.get(index);
      running.removeIf(
          filter -> TopicFilter.mayOverlap(filter, pausedFilter) && paused.add(filter));
    }
    return Set.copyOf(paused);
  }

  /** Returns a new set of the session's filters that overlap the stream. */
  private Set<String> listFilters(Session session, int streamId) {
    StreamInterest interest = context.router().getInterests().findInterest(streamId);
    return new HashSet<>(
        interest == null
            ? List.of()
            : interest.selectFilters(session.getSubscriptions()).topicFilters());
  }

  private @Nullable WithheldEntries findWithheldEntries(Session session) {
    Receiver receiver =
        session.getInbox().getEntryCount() == 0 ? null : receivers.findActiveReceiver(session);
    return receiver == null ? null : receiver.withheld;
  }
}
