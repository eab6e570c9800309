package io.onelog.replication.log;

import io.onelog.replication.SlicedTask;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.storage.ShardLog;
import java.util.List;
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

  private record EncodedSnapshot(
      long index, long logStartOffset, RemoteIndex remoteIndex, List<byte[]> parts) {}

  private final ReplicationContext context;
  private final ShardLog log;
  private final StateMachineDriver driver;
  private final RemoteTier remoteTier;
  private final LogRepairer repairer;
  private @Nullable EncodedSnapshot pendingSnapshot;
  private @Nullable SlicedTask encoding;
  private boolean writing;
  private boolean requested;
  private int lastSnapshotBytes;
  private long appliedBytesAtSnapshot;

  SnapshotWriter(
      ReplicationContext context,
      ShardLog log,
      StateMachineDriver driver,
      RemoteTier remoteTier,
      LogRepairer repairer) {
    this.repairer = repairer;
    this.context = context;
    this.log = log;
    this.driver = driver;
    this.remoteTier = remoteTier;
  }

  /** Makes a snapshot due, however little the log has grown. */
  public void requestSnapshot() {
    requested |= isIdle();
  }

  public int getLastSnapshotBytes() {
    return lastSnapshotBytes;
  }

  public boolean isSnapshotDue() {
    return (requested || hasLogGrownEnough() || precedesPlaceholder())
        && isIdle()
        && driver.isCurrent();
  }

  /**
   * No replay passes a placeholder, so such a snapshot restores neither this replica nor another.
   */
  private boolean precedesPlaceholder() {
    return log.getSnapshotIndex()
        < Math.min(repairer.getLastCopiedPlaceholderIndex(), log.getLastIndex());
  }

  private boolean hasLogGrownEnough() {
    long grownBytes = driver.getAppliedBytes() - appliedBytesAtSnapshot;
    return grownBytes >= (long) LOG_BYTES_PER_SNAPSHOT_BYTE * lastSnapshotBytes
        && (grownBytes >= context.getLimits().snapshotIntervalBytes()
            || log.getLastIndex() - log.getSnapshotIndex() >= SNAPSHOT_INTERVAL_ENTRIES);
  }

  private boolean isIdle() {
    return encoding == null && pendingSnapshot == null && !writing;
  }

  /**
   * Starts to encode the snapshot that is due, after a leader has flushed. Returns its size, or
   * that of a chunk if it takes further slices.
   */
  public int takeSnapshot() {
    requested = false;
    appliedBytesAtSnapshot = driver.getAppliedBytes();
    long logStartOffset = driver.getAppliedLogStartOffset();
    RemoteIndex remoteIndex = remoteTier.getIndex();
    SlicedTask started =
        driver.beginSnapshot(
            (parts, index) ->
                onEncoded(new EncodedSnapshot(index, logStartOffset, remoteIndex, parts)));
    encoding = started;
    context
        .getSlices()
        .startTask(sliceBytes -> !started.equals(encoding) || started.runSlice(sliceBytes));
    return encoding == null ? lastSnapshotBytes : context.getLimits().chunkBytes();
  }

  private void onEncoded(EncodedSnapshot snapshot) {
    encoding = null;
    pendingSnapshot = snapshot;
    lastSnapshotBytes =
        Math.toIntExact(snapshot.parts().stream().mapToLong(part -> part.length).sum());
  }

  /** Starts to write the pending snapshot if its index is committed and durable. */
  public void writeCommittedSnapshot() {
    EncodedSnapshot snapshot = pendingSnapshot;
    if (snapshot == null
        || snapshot.index() > Math.min(log.getCommitIndex(), log.getDurableIndex())) {
      return;
    }
    pendingSnapshot = null;
    writing = true;
    log.writeSnapshot(
        snapshot.index(),
        snapshot.parts(),
        isWritten -> {
          writing = false;
          if (isWritten) {
            driver.setSnapshotLogStartOffset(snapshot.logStartOffset());
            remoteTier.setStoredIndex(snapshot.remoteIndex());
            context.countEvent(ReplicationEvent.SNAPSHOTS_WRITTEN);
          }
        });
  }

  /** Drops the snapshot that waits for its commit, because its entries are being replaced. */
  public void discardPendingSnapshot() {
    encoding = null;
    pendingSnapshot = null;
  }
}
