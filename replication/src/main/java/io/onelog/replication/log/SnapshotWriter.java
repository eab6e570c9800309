package io.onelog.replication.log;

import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica takes a snapshot. The state includes uncommitted entries, so a snapshot
 * waits in memory and replaces the stored one only once its index is committed.
 */
public final class SnapshotWriter {
  /** The log grows by at least this many snapshot sizes between snapshots. */
  private static final int LOG_BYTES_PER_SNAPSHOT_BYTE = 8;

  private final ReplicationContext context;
  private final ShardLog log;
  private final StateMachineDriver driver;
  private @Nullable Snapshot pendingSnapshot;
  private boolean writing;
  private boolean requested;
  private long nextDueBytes;

  SnapshotWriter(ReplicationContext context, ShardLog log, StateMachineDriver driver) {
    this.context = context;
    this.log = log;
    this.driver = driver;
    this.nextDueBytes = context.getLimits().snapshotIntervalBytes();
  }

  /** Makes a snapshot due, however little the log has grown. */
  public void requestSnapshot() {
    requested |= pendingSnapshot == null && !writing;
  }

  public boolean isSnapshotDue() {
    return (requested || driver.getAppliedBytes() >= nextDueBytes)
        && pendingSnapshot == null
        && !writing
        && driver.isCurrent();
  }

  /** Takes the snapshot that is due, after a leader has flushed, and returns its size. */
  public int takeSnapshot() {
    Snapshot snapshot = driver.takeSnapshot().encode();
    int sizeBytes = snapshot.state().length;
    pendingSnapshot = snapshot;
    requested = false;
    nextDueBytes =
        driver.getAppliedBytes()
            + Math.max(
                context.getLimits().snapshotIntervalBytes(),
                (long) LOG_BYTES_PER_SNAPSHOT_BYTE * sizeBytes);
    return sizeBytes;
  }

  /** Starts to write the pending snapshot if its index is committed and durable. */
  public void writeCommittedSnapshot() {
    Snapshot snapshot = pendingSnapshot;
    if (snapshot == null
        || snapshot.index() > Math.min(log.getCommitIndex(), log.getDurableIndex())) {
      return;
    }
    pendingSnapshot = null;
    writing = true;
    log.writeSnapshot(
        snapshot,
        isWritten -> {
          writing = false;
          if (isWritten) {
            context.countEvent(ReplicationEvent.SNAPSHOTS_WRITTEN);
          }
        });
  }

  /** Drops the snapshot that waits for its commit, because its entries are being replaced. */
  public void discardPendingSnapshot() {
    pendingSnapshot = null;
  }
}
