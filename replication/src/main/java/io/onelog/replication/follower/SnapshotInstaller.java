package io.onelog.replication.follower;

import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.log.ShardSnapshot;
import io.onelog.replication.protocol.SnapshotChunk.LogOrigin;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import java.util.function.LongConsumer;

/**
 * Replaces a replica's state with the leader's snapshot. A snapshot is committed, so an
 * installation stays valid across epochs; the replica only must not append or vote meanwhile.
 *
 * <p>The snapshot is written before the log is changed. A crash in between leaves a snapshot beyond
 * the log's end, which recovery accepts; the other order would leave a log without a state.
 */
public final class SnapshotInstaller {
  private final ReplicationContext context;
  private final ReplicaLog log;

  private boolean installing;
  private boolean closed;

  public SnapshotInstaller(ReplicationContext context, ReplicaLog log) {
    this.context = context;
    this.log = log;
  }

  public boolean isInstalling() {
    return installing;
  }

  /** Abandons a running installation, because the log is being deleted. */
  public void close() {
    closed = true;
  }

  /**
   * Installs {@code stored}.
   *
   * @param callback receives the log's new last index; it does not run if the disk is full
   */
  void installSnapshot(Snapshot stored, LogOrigin origin, LongConsumer callback) {
    ShardSnapshot snapshot = ShardSnapshot.decode(stored);
    installing = true;
    log.getSnapshotWriter().discardPendingSnapshot();
    log.getStoredLog()
        .writeSnapshot(
            stored,
            isWritten -> {
              installing = false;
              if (isWritten && !closed) {
                replaceLog(snapshot, origin);
                callback.accept(log.getLastIndex());
              }
            });
  }

  private void replaceLog(ShardSnapshot snapshot, LogOrigin origin) {
    ShardLog storedLog = log.getStoredLog();
    if (snapshot.getIndex() + 1 >= storedLog.getFirstIndex()
        && log.hasEntry(snapshot.getIndex(), snapshot.getEpoch())
        && !lacksEvictedRecords(snapshot, origin)) {
      // Only the state was lost. The entries that it was to be replayed from are fetched again.
      storedLog.truncateAfter(snapshot.getIndex(), snapshot.getEndOffset());
    } else {
      storedLog.reset(origin.firstIndex(), origin.startOffset(), origin.epochHistory());
    }
    log.getDriver().loadLeaderSnapshot(snapshot);
    context.getStore().sync();
    context.countEvent(ReplicationEvent.SNAPSHOTS_INSTALLED);
  }

  /**
   * Returns whether the disk has evicted records whose objects {@code snapshot} does not list. The
   * lost snapshot listed them, and without it they would count as deleted.
   */
  private boolean lacksEvictedRecords(ShardSnapshot snapshot, LogOrigin origin) {
    RemoteIndex remoteIndex = snapshot.getRemoteIndex();
    return remoteIndex.findFirstOffset(log.getStoredLog().getStartOffset())
        > Math.max(remoteIndex.findFirstOffset(origin.startOffset()), log.getLogStartOffset());
  }
}
