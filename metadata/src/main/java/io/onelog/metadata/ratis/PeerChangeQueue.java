package io.onelog.metadata.ratis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.apache.ratis.protocol.RaftPeer;
import org.jspecify.annotations.Nullable;

/** Selects the next configuration change, so that a stalled one cannot starve the others. */
final class PeerChangeQueue {
  /** A configuration change that gives {@code nodeId} the voter {@code peer}, or none. */
  record PeerChange(int nodeId, @Nullable RaftPeer peer) {}

  private final Map<Integer, PeerChange> changesByNodeId = new TreeMap<>();

  /** The nodes whose last change under this leader has failed, least recent first. */
  private final List<Integer> failedNodeIds = new ArrayList<>();

  boolean isEmpty() {
    return changesByNodeId.isEmpty();
  }

  boolean hasChangeOf(int nodeId) {
    return changesByNodeId.containsKey(nodeId);
  }

  void addChange(PeerChange change) {
    changesByNodeId.put(change.nodeId(), change);
  }

  /**
   * Returns the change that has failed least recently, and drops the others, which the controller
   * repeats. Among those that have not failed, an established voter's precedes an addition.
   */
  PeerChange takeNextChange(IntPredicate hasVoterOn) {
    PeerChange next =
        Collections.min(
            changesByNodeId.values(),
            Comparator.comparingInt((PeerChange change) -> failedNodeIds.indexOf(change.nodeId()))
                .thenComparing(change -> !hasVoterOn.test(change.nodeId())));
    changesByNodeId.clear();
    return next;
  }

  void recordResult(int nodeId, boolean isSuccess) {
    failedNodeIds.remove(Integer.valueOf(nodeId));
    if (!isSuccess) {
      failedNodeIds.add(nodeId);
    }
  }
}
