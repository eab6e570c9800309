package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.log.LogRepairer.Outcome;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.storage.SegmentSummary;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/**
 * Restores the segment files that were missing at the start, one chunk at a time per loop. Their
 * replicas stay in the ISR, so they cannot wait for a pass of the {@link LogScrubber}.
 */
final class MissingSegmentRepairer {
  private record Target(ShardId shardId, long minIndex) {}

  private final ReplicationContext context;
  private final ReplicaTable replicas;
  private final Queue<Target> targets = new ArrayDeque<>();
  private final Queue<Target> deferredTargets = new ArrayDeque<>();
  private final Set<ShardId> incompleteShardIds = new TreeSet<>();
  private long retriedAtNanos;
  private boolean isBusy;

  MissingSegmentRepairer(ReplicationContext context, ReplicaTable replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /** Finds the incomplete logs before their replicas are opened, which can take a while. */
  void start() {
    for (ShardId logId : context.getStore().getShardIds()) {
      if (context.getStore().openLog(logId).findMissingSegment(0) != null) {
        incompleteShardIds.add(logId.withoutLogGeneration());
      }
    }
  }

  /** Returns the assigned shards whose missing segments are still to be copied. */
  List<ShardId> listIncompleteShards() {
    return incompleteShardIds.stream().filter(this::isAssigned).toList();
  }

  private boolean isAssigned(ShardId shardId) {
    ShardInfo shard = context.getMetadata().getShard(shardId);
    return shard != null && shard.replicas().contains(context.getNodeId());
  }

  void onReplicaOpened(ShardReplica replica) {
    if (replica.getLog().getStoredLog().findMissingSegment(0) == null) {
      incompleteShardIds.remove(replica.getShardId());
    } else {
      targets.add(new Target(replica.getShardId(), 0));
    }
  }

  void onTick() {
    if (context.isResponseOverdue(retriedAtNanos)) {
      retriedAtNanos = context.getTickNanos();
      targets.addAll(deferredTargets);
      deferredTargets.clear();
    }
    startNextRepair();
  }

  private void startNextRepair() {
    while (!isBusy && !targets.isEmpty()) {
      Target target = targets.remove();
      ShardReplica replica = replicas.getReplica(target.shardId);
      if (replica != null) {
        repairNextSegment(target, replica.getLog());
      }
    }
  }

  private void repairNextSegment(Target target, ReplicaLog log) {
    SegmentSummary segment = log.getStoredLog().findMissingSegment(target.minIndex);
    if (segment == null) {
      incompleteShardIds.remove(target.shardId);
    } else {
      isBusy = true;
      boolean asksAllReplicas = areAllReplicasAlive(target.shardId);
      log.getRepairer()
          .repairEntries(
              segment.firstIndex(),
              segment.lastIndex(),
              outcome ->
                  context
                      .getLoop()
                      .executeInNextCycle(
                          () -> onRepairEnded(target, segment, outcome, asksAllReplicas)));
    }
  }

  private boolean areAllReplicasAlive(ShardId shardId) {
    ShardInfo shard = context.getMetadata().getShard(shardId);
    return shard != null && shard.replicas().stream().allMatch(context.getMetadata()::isAlive);
  }

  /** A segment of which no replica has a copy is left to the scrubber. */
  private void onRepairEnded(
      Target target, SegmentSummary segment, Outcome outcome, boolean hasAskedAllReplicas) {
    isBusy = false;
    switch (outcome) {
      case REPAIRED -> targets.add(target);
      case UNAVAILABLE -> deferredTargets.add(target);
      case NO_COPY -> {
        if (hasAskedAllReplicas) {
          targets.add(new Target(target.shardId, segment.lastIndex() + 1));
        } else {
          deferredTargets.add(target);
        }
      }
    }
    startNextRepair();
  }
}
