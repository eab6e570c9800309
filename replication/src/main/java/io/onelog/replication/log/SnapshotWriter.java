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

  /** Small entries make a snapshot due early, because replay costs CPU time per entry. */
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 4096;

  private final ReplicationContext context;
  private final ShardLog log;
  private final StateMachineDriver driver;
  private @Nullable Snapshot pendingSnapshot;
  private boolean writing;
  private boolean requested;
  private long lastSnapshotBytes;
  private long appliedBytesAtSnapshot;

  SnapshotWriter(ReplicationContext context, ShardLog log, StateMachineDriver driver) {
    this.context = context;
    this.log = log;
    this.driver = driver;
  }

  /** Makes a snapshot due, however little the log has grown. */
  public void requestSnapshot() {
    requested |= pendingSnapshot == null && !writing;
  }

  public boolean isSnapshotDue() {
    return (requested || hasLogGrownEnough())
        && pendingSnapshot == null
        && !writing
        && driver.isCurrent();
  }

  private boolean hasLogGrownEnough() {
    long grownBytes = driver.getAppliedBytes() - appliedBytesAtSnapshot;
    return grownBytes >= LOG_BYTES_PER_SNAPSHOT_BYTE * lastSnapshotBytes
        && (grownBytes >= context.getLimits().snapshotIntervalBytes()
            || log.getLastIndex() - log.getSnapshotIndex() >= SNAPSHOT_INTERVAL_ENTRIES);
  }

  /** Takes the snapshot that is due, after a leader has flushed, and returns its size. */
  public int takeSnapshot() {
    Snapshot snapshot = driver.takeSnapshot().encode();
    int sizeBytes = snapshot.state().length;
    pendingSnapshot = snapshot;
    requested = false;
    lastSnapshotBytes = sizeBytes;
    appliedBytesAtSnapshot = driver.getAppliedBytes();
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
