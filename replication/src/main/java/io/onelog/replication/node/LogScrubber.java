package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.replication.ReplicationConfig;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ScrubPosition;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.WriteCallback;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads every replica's snapshot and committed entries in the background, so that damage is
 * repaired while the peers' copies are intact. The store verifies the checksums. A node's loops
 * take turns, one per tick. The shards have a cyclic order, and a boot continues at the stored
 * position. It also writes the entries of earlier releases' files back, which gives them tags.
 */
final class LogScrubber {
  private static final int TURNS_PER_POSITION_WRITE = 10;

  private final ReplicationContext context;
  private final ReplicationConfig.Scrub config;
  private final ReplicaTable replicas;
  private final Queue<ScrubPosition> remainingTargets = new ArrayDeque<>();
  private final int loopIndex;
  private long tickCount;
  private long turnCount;

  /** A pass starts after this shard, and ends with it. */
  private ShardId lastShardId = new ShardId(-1, 0);

  private long minBytesPerTurn;

  /** The bytes that the current turn has yet to read. */
  private long turnBytes;

  private boolean isWritingPosition;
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
    if (!hasStarted && !replicas.getReplicas().isEmpty()) {
      hasStarted = true;
      isBusy = true;
      context.getStore().readScrubPosition(loopIndex, this::onPositionRead);
    }
    if (!hasStarted || context.getTickNanos() < nextReadNanos) {
      return;
    }
    if (remainingTargets.isEmpty() && !isBusy) {
      startPass();
    }
    if (tickCount % context.getLoopCount() == loopIndex) {
      turnBytes = minBytesPerTurn + 1;
      writePositionIfDue();
      continuePass();
    }
  }

  private void onPositionRead(@Nullable ScrubPosition position) {
    isBusy = false;
    if (position != null) {
      lastShardId = position.shardId();
      remainingTargets.add(position);
    }
    startPass();
  }

  private void writePositionIfDue() {
    ScrubPosition target = remainingTargets.peek();
    if (++turnCount % TURNS_PER_POSITION_WRITE == 0 && target != null && !isWritingPosition) {
      isWritingPosition = true;
      context
          .getStore()
          .writeScrubPosition(
              loopIndex,
              new ScrubPosition(
                  target.shardId(), Math.max(nextIndex, target.nextIndex()), target.lastIndex()),
              () -> isWritingPosition = false);
    }
  }

  private void continuePass() {
    if (isBusy || turnBytes <= 0) {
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

  private void startPass() {
    context.getSharedState().getScrubPasses().startPass(loopIndex);
    List<ShardReplica> ordered = new ArrayList<>(replicas.getReplicas());
    ordered.sort(
        Comparator.comparing(
                (ShardReplica replica) -> replica.getShardId().compareTo(lastShardId) <= 0)
            .thenComparing(ShardReplica::getShardId));
    long totalBytes = 0;
    for (ShardReplica replica : ordered) {
      remainingTargets.add(new ScrubPosition(replica.getShardId(), 0, replica.getCommitIndex()));
      totalBytes += replica.getLog().getStoredLog().getSizeBytes();
    }
    Duration turnInterval =
        context.getTimeouts().tickInterval().multipliedBy(context.getLoopCount());
    minBytesPerTurn = totalBytes / Math.max(1, config.maxPassDuration().dividedBy(turnInterval));
  }

  /** Returns false if {@code target} has no entry left to read. */
  private boolean tryStartRead(ScrubPosition target) {
    ShardReplica replica = replicas.getReplica(target.shardId());
    if (replica == null) {
      return false;
    }
    ReplicaLog log = replica.getLog();
    nextIndex = Math.max(nextIndex, target.nextIndex());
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
        .readByIndex(nextIndex, config.readBytes(), IoClass.HISTORICAL, new ScrubRead(log));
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

  private final class ScrubRead implements ReadCallback, WriteCallback {
    private final ReplicaLog log;

    ScrubRead(ReplicaLog log) {
      this.log = log;
    }

    @Override
    public void onEntries(ByteBuffer entries) {
      SegmentSummary untagged = log.getStoredLog().findUntaggedSegment(nextIndex);
      turnBytes -= entries.remaining();
      context.countEvents(ReplicationEvent.SCRUB_BYTES, entries.remaining());
      for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
        nextIndex = cursor.getEntry().getIndex() + 1;
      }
      // The earlier file is deleted only after its last entry has been copied.
      if (untagged != null
          && context.getStore().getWritableBytes()
              > Math.max(untagged.sizeBytes(), entries.remaining())) {
        log.getStoredLog().repair(entries, this);
      } else {
        resumePass();
      }
    }

    @Override
    public void onAppended(ByteBuffer entries) {
      resumePass();
    }

    /** The next pass tries again. */
    @Override
    public void onRejected() {
      resumePass();
    }

    private void resumePass() {
      isBusy = false;
      continuePass();
    }

    @Override
    public void onNotFound() {
      isBusy = false;
    }

    @Override
    public void onDamaged(long firstIndex, long lastIndex) {
      context.countEvent(ReplicationEvent.SCRUB_DAMAGED_READS);
      log.getRepairer()
          .repairEntries(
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
