package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.Attachment;
import io.onelog.session.server.shard.connection.AttachmentTable;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.RetainedScan;
import io.onelog.session.server.state.Session;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a connection's {@link WithheldEntries} without dropping a message. While they are as many
 * as its inbox holds, each filter that the rules of a stream do not cover is <em>paused</em> there:
 * its records stay in the log, behind the session's cursor. The other filters go on from start
 * offsets of their own. A filter that overlaps a paused one is paused too, or a record that matches
 * both would be delivered twice.
 */
final class FilterPauser {
  private final SessionShardContext context;
  private final AttachmentTable attachments;
  private final ToIntFunction<Session> getCapacity;

  FilterPauser(
      SessionShardContext context,
      AttachmentTable attachments,
      ToIntFunction<Session> getCapacity) {
    this.context = context;
    this.attachments = attachments;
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
    return withheld == null || withheld.getCount() < getCapacity.applyAsInt(session)
        ? Set.of()
        : withheld.getPausedFilters(
            streamId, session.getSubscriptions(), () -> findPausedFilters(session, streamId));
  }

  private Set<String> findPausedFilters(Session session, int streamId) {
    Set<String> running = listFilters(session, streamId);
    List<String> paused = new ArrayList<>();
    running.removeIf(
        filter -> !context.access().canReceiveAll(session, filter, streamId) && paused.add(filter));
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
    Attachment attachment =
        session.getInbox().getEntryCount() == 0 ? null : attachments.findActiveAttachment(session);
    return attachment == null ? null : attachment.withheld;
  }
}
