package io.onelog.session.server.shard.retention;

import io.onelog.core.ShardId;
import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueue;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.QueuedRecord;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.ShareGroupMember;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a session shard still needs of each stream shard, in steps between which the state may
 * change. A reference moves only from the shard's cursors to a queue, and from either to a session.
 * The scan visits them in that order, so it misses none.
 */
public final class HoldScan {
  /** The lowest holds that are kept per stream shard. The next scan finds the others. */
  private static final int MAX_HOLD_COUNT = 1024;

  public static final int ENTRIES_PER_WORK_UNIT = 16;
  private static final Comparator<Hold> BY_OFFSET = Comparator.comparingLong(Hold::offset);

  private final SessionShardState state;
  private final Map<ShardId, Long> candidateOffsets;
  private final ClusterMetadata metadata;
  private final Set<Long> deletedSessionIds;
  private final Map<String, List<ActiveSubscription>> deletedSubscriptions = new HashMap<>();
  private final WorkBudget budget;
  private final Map<ShardId, Long> unreadOffsets = new TreeMap<>();
  private final Map<ShardId, Long> referenceEndOffsets = new HashMap<>();
  private final Map<ShardId, Queue<Hold>> holdsBySource = new TreeMap<>();
  private String lastFilter = "";
  private @Nullable Iterator<Session> remainingSessions;

  /**
   * Starts a scan that also collects the holds below {@code candidateOffsets}. The deleted sessions
   * of {@code metadata} hold only their leases, which return to their groups.
   */
  HoldScan(
      SessionShardState state,
      Map<ShardId, Long> candidateOffsets,
      ClusterMetadata metadata,
      WorkBudget budget) {
    this.state = state;
    this.candidateOffsets = candidateOffsets;
    this.metadata = metadata;
    this.deletedSessionIds = metadata.getReaders().deletedSessionIds();
    this.budget = budget;
    deletedSessionIds.stream()
        .flatMap(sessionId -> Stream.ofNullable(state.findSession(sessionId)))
        .flatMap(session -> session.getSubscriptions().stream())
        .forEach(
            subscription ->
                deletedSubscriptions
                    .computeIfAbsent(subscription.getFilter(), _ -> new ArrayList<>())
                    .add(subscription));
    state
        .getCursors()
        .forEach(
            (streamId, offsets) -> {
              for (int index = 0; index < offsets.length; index++) {
                unreadOffsets.put(new ShardId(streamId, index), offsets[index]);
                referenceEndOffsets.put(new ShardId(streamId, index), offsets[index]);
              }
            });
  }

  /** Visits one queue or session, and returns false if none remains. */
  boolean visitNextHolder() {
    if (remainingSessions == null) {
      Map.Entry<String, FilterQueue> next =
          state.getQueues().getQueuesByFilter().higherEntry(lastFilter);
      if (next != null) {
        visitQueue(next.getValue());
        return true;
      }
      List<Session> sessions = state.listSessionsWithUnreadMessages();
      sessions.addAll(state.getShares().listGroups());
      remainingSessions = sessions.iterator();
    }
    if (!remainingSessions.hasNext()) {
      return false;
    }
    visitSession(remainingSessions.next());
    return true;
  }

  Map<ShardId, Long> getUnreadOffsets() {
    return unreadOffsets;
  }

  /** Returns the least offset of {@code source} that follows its cursor and all references. */
  long getEndOffset(ShardId source) {
    return referenceEndOffsets.getOrDefault(source, 0L);
  }

  Map<ShardId, Long> getCandidateOffsets() {
    return candidateOffsets;
  }

  /** Returns the holds below the candidate offset of {@code source}, the lowest first. */
  List<Hold> listHolds(ShardId source) {
    Queue<Hold> holds = holdsBySource.get(source);
    return holds == null ? List.of() : holds.stream().sorted(BY_OFFSET).toList();
  }

  private void visitQueue(FilterQueue queue) {
    lastFilter = queue.getFilter();
    Session slowest = queue.findSlowestReader();
    Session reader =
        slowest == null || deletedSessionIds.contains(slowest.getSessionId()) ? null : slowest;
    List<ActiveSubscription> deleted = deletedSubscriptions.get(lastFilter);
    long position = deleted == null ? 0 : queue.findLowestPositionWithout(deleted);
    for (ShardId source : queue.getSources()) {
      addReference(source, queue.getRecords(source).getLast().offset());
      List<QueuedRecord> unread = queue.getUnreadRecords(source, position);
      if (!unread.isEmpty()) {
        addHold(source, new Hold.OfQueue(unread.getFirst().offset(), lastFilter, reader));
      }
    }
  }

  private void visitSession(Session session) {
    Map<ShardId, Long> offsets = new LinkedHashMap<>();
    session.getBacklog().forEach(cursor -> offsets.put(cursor.source(), cursor.offset()));
    Inbox inbox = session.getInbox();
    long entryCount = inbox.getEntryCount();
    for (long sequence : inbox.listSequences()) {
      InboxEntry entry = inbox.getEntry(sequence);
      if (entry != null && !entry.received()) {
        offsets.merge(entry.source(), entry.offset(), Math::min);
        addReference(entry.source(), entry.offset());
      }
    }
    if (deletedSessionIds.contains(session.getSessionId())) {
      offsets.clear();
    } else {
      session.getBacklog().forEach(this::holdMovedMessages);
    }
    for (ShareGroupMember member : state.getShares().getMembers(session).values()) {
      for (var lease : member.getLeases().values()) {
        offsets.merge(lease.source(), lease.offset(), Math::min);
        addReference(lease.source(), lease.offset());
      }
      entryCount += member.getLeases().size();
    }
    budget.charge(entryCount / ENTRIES_PER_WORK_UNIT);
    offsets.forEach((source, offset) -> addHold(source, new Hold.OfSession(offset, session)));
  }

  /**
   * A scan from before a split needs the parent's copies of the moved messages. It holds the
   * preceding offset too, since its cursor may be at the hand-off offset, as later scans' are.
   */
  private void holdMovedMessages(BacklogCursor cursor) {
    StreamInfo stream =
        cursor.retainedScans().isEmpty() ? null : metadata.getStream(cursor.source().streamId());
    if (stream != null
        && stream.getRouting().isParent(cursor.source().index())
        && cursor.retainedScans().values().stream()
            .anyMatch(scan -> scan.shardCount() < stream.getShardCount())) {
      unreadOffsets.merge(cursor.source(), Math.max(0, cursor.offset() - 1), Math::min);
    }
  }

  /** Returns whether {@code source} was added to its stream after the metadata of this scan. */
  boolean isUnknownShard(ShardId source) {
    StreamInfo stream = metadata.getStream(source.streamId());
    return stream != null && source.index() >= stream.getShardCount();
  }

  /** A reference may outlast the cursors of its stream, or come from another session shard. */
  private void addReference(ShardId source, long offset) {
    referenceEndOffsets.merge(source, offset + 1, Math::max);
  }

  private void addHold(ShardId source, Hold hold) {
    budget.charge(1);
    unreadOffsets.merge(source, hold.offset(), Math::min);
    if (hold.offset() < candidateOffsets.getOrDefault(source, 0L)) {
      Queue<Hold> holds =
          holdsBySource.computeIfAbsent(source, _ -> new PriorityQueue<>(BY_OFFSET.reversed()));
      holds.add(hold);
      if (holds.size() > MAX_HOLD_COUNT) {
        holds.remove();
      }
    }
  }
}
