package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.replication.ReplicationConfig;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.log.LogRepairer;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/**
 * Reads every replica's snapshot and committed entries in the background, so that damage is
 * repaired while the peers' copies are intact. The store verifies the checksums. A node's loops
 * take turns, so that it starts at most one read per tick.
 */
final class LogScrubber {
  /** A shard, and its commit index when the pass began. */
  private record Target(ShardId shardId, long lastIndex) {}

  private final ReplicationContext context;
  private final ReplicationConfig.Scrub config;
  private final ReplicaTable replicas;
  private final Queue<Target> remainingTargets = new ArrayDeque<>();
  private final int loopIndex;
  private long tickCount;
  private boolean hasStarted;

  /**
   * The first pass omits the snapshots, which the replicas have just read to restore their state.
   */
  private boolean hasCompletedPass;

  private long nextIndex;
  private long nextReadNanos;
  private boolean isBusy;

  LogScrubber(ReplicationContext context, ReplicationConfig.Scrub config, ReplicaTable replicas) {
    this.context = context;
    this.config = config;
    this.replicas = replicas;
    this.loopIndex = context.getLoopIndex();
  }

  void onTick() {
    tickCount++;
    hasStarted |= !replicas.getReplicas().isEmpty();
    if (!hasStarted || isBusy || context.getTickNanos() < nextReadNanos) {
      return;
    }
    if (remainingTargets.isEmpty()) {
      startPass();
    }
    if (tickCount % context.getLoopCount() != loopIndex) {
      return;
    }
    while (!remainingTargets.isEmpty()) {
      if (tryStartRead(remainingTargets.element())) {
        return;
      }
      remainingTargets.remove();
      nextIndex = 0;
    }
    if (context.getSharedState().getScrubPasses().completePass(loopIndex)) {
      context.countEvent(ReplicationEvent.SCRUB_PASSES);
    }
    hasCompletedPass = true;
    delayNextRead(config.passDelay());
  }

  /** Progress is not stored. A random order keeps restarts from always omitting the same shards. */
  private void startPass() {
    context.getSharedState().getScrubPasses().startPass(loopIndex);
    List<ShardReplica> shuffled = new ArrayList<>(replicas.getReplicas());
    Collections.shuffle(shuffled, context.getLoop().getRandom());
    for (ShardReplica replica : shuffled) {
      remainingTargets.add(new Target(replica.getShardId(), replica.getCommitIndex()));
    }
  }

  /** Returns false if {@code target} has no entry left to read. */
  private boolean tryStartRead(Target target) {
    ShardReplica replica = replicas.getReplica(target.shardId());
    if (replica == null) {
      return false;
    }
    ReplicaLog log = replica.getLog();
    boolean isFirstRead = nextIndex == 0;
    nextIndex = Math.max(nextIndex, log.getStoredLog().getFirstIndex());
    if (isFirstRead && hasCompletedPass && log.getStoredLog().getSnapshotIndex() > 0) {
      verifySnapshot(log);
      return true;
    }
    if (nextIndex > Math.min(target.lastIndex(), log.getCommitIndex())) {
      return false;
    }
    isBusy = true;
    log.getStoredLog()
        .readByIndex(
            nextIndex, config.readBytes(), IoClass.HISTORICAL, new ScrubRead(log.getRepairer()));
    return true;
  }

  /** Replaces an unreadable snapshot with one of the state in memory. */
  private void verifySnapshot(ReplicaLog log) {
    isBusy = true;
    log.getStoredLog()
        .readSnapshot(
            snapshot -> {
              isBusy = false;
              if (snapshot == null) {
                context.countEvent(ReplicationEvent.SCRUB_DAMAGED_READS);
                log.getSnapshotWriter().requestSnapshot();
              }
            });
  }

  private void delayNextRead(Duration delay) {
    nextReadNanos = context.getTickNanos() + delay.toNanos();
  }

  private final class ScrubRead implements ReadCallback {
    private final LogRepairer repairer;

    ScrubRead(LogRepairer repairer) {
      this.repairer = repairer;
    }

    @Override
    public void onEntries(ByteBuffer entries) {
      isBusy = false;
      context.countEvents(ReplicationEvent.SCRUB_BYTES, entries.remaining());
      for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
        nextIndex = cursor.getEntry().getIndex() + 1;
      }
    }

    @Override
    public void onNotFound() {
      isBusy = false;
    }

    @Override
    public void onDamaged(long firstIndex, long lastIndex) {
      context.countEvent(ReplicationEvent.SCRUB_DAMAGED_READS);
      repairer.repairEntries(
          firstIndex,
          lastIndex,
          outcome -> {
            isBusy = false;
            switch (outcome) {
              case REPAIRED -> {}
              case UNAVAILABLE -> delayNextRead(context.getTimeouts().responseTimeout());
              case NO_COPY -> nextIndex = lastIndex + 1;
            }
          });
    }
  }
}
