package io.onelog.replication.leader;

import io.onelog.replication.EntrySpan;
import io.onelog.replication.log.ReplicaLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unreadable spans that an operator has told a serving leader to give up. No replay can pass
 * the entries that replace them, so the leader first stores a later snapshot.
 */
final class AcceptedSpans {
  private final ReplicaLog log;
  private final List<FollowerLink> links;
  private final Set<EntrySpan> spans = new HashSet<>();
  private List<Integer> lostNodeIds = List.of();
  private long minSnapshotIndex;

  AcceptedSpans(ReplicaLog log, List<FollowerLink> links) {
    this.log = log;
    this.links = links;
  }

  /** The leader must be writable. */
  void addSpans(List<EntrySpan> newSpans, List<Integer> newLostNodeIds) {
    lostNodeIds = newLostNodeIds;
    if (spans.isEmpty()) {
      log.getStateMachine().getLossRecovery().onEntriesLost();
      minSnapshotIndex = log.getLastIndex();
    }
    spans.addAll(newSpans);
    newSpans.forEach(span -> minSnapshotIndex = Math.max(minSnapshotIndex, span.lastIndex()));
  }

  void onTick() {
    if (spans.isEmpty()) {
      return;
    }
    List<EntrySpan> unreadableSpans = log.getRepairer().listUnreadableSpans();
    spans.removeIf(span -> unreadableSpans.stream().noneMatch(span::overlapsSpan));
    if (log.getStoredLog().getSnapshotIndex() < minSnapshotIndex) {
      log.getSnapshotWriter().requestSnapshot();
    }
  }

  /**
   * Returns the entries that may be replaced now that a repair of {@code index} has found no copy,
   * or null.
   */
  @Nullable EntrySpan findReplaceableSpan(long index) {
    EntrySpan unreadable = log.getRepairer().findUnreadableSpan(index);
    if (unreadable == null || spans.stream().noneMatch(unreadable::overlapsSpan)) {
      return null;
    }
    minSnapshotIndex = Math.max(minSnapshotIndex, unreadable.lastIndex());
    return areAllReplicasAsked() && log.getStoredLog().getSnapshotIndex() >= minSnapshotIndex
        ? unreadable
        : null;
  }

  /** Returns whether the running repair of {@code index} may end in its replacement. */
  boolean mayReplaceEntry(long index) {
    EntrySpan unreadable = log.getRepairer().findUnreadableSpan(index);
    return unreadable != null
        && spans.stream().anyMatch(unreadable::overlapsSpan)
        && areAllReplicasAsked();
  }

  private boolean areAllReplicasAsked() {
    return links.stream()
        .map(FollowerLink::getNodeId)
        .allMatch(id -> log.getRepairer().isPeerAsked(id) || lostNodeIds.contains(id));
  }
}
