package io.onelog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.log.LogRepairer;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.log.ShardSnapshot;
import io.onelog.replication.protocol.Append;
import io.onelog.replication.protocol.SnapshotChunk;
import io.onelog.replication.protocol.SnapshotChunk.LogOrigin;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import io.onelog.transport.Lane;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One use of a bulk slot: a chunk of entries, or a whole snapshot, for one follower. It waits for a
 * slot, reads from the disk, sends, and holds the slot until the follower has made the data
 * durable.
 */
final class BulkTransfer implements ReadCallback {
  private final ReplicationContext context;
  private final ReplicaLog replicaLog;
  private final ShardLog log;
  private final PeerChannel channel;
  private final Append header;
  private final @Nullable LogOrigin origin;
  private final int readBytes;
  private final Runnable failureHandler;
  private final Runnable slotWaiter;
  private boolean ended;
  private long lastIndexAtStart = Long.MAX_VALUE;
  private long lastSentIndex = ShardLog.NO_INDEX;
  private @Nullable Snapshot snapshot;

  /**
   * Creates a transfer that continues the follower's log after {@code header.previousIndex()}.
   *
   * @param origin null to send entries. Otherwise the snapshot is sent, and the follower's log
   *     starts here, right after {@code header.previousIndex()}.
   * @param usesWriteAheadLog whether to keep the chunk too small for a bulk write, which a full
   *     disk would reject
   */
  BulkTransfer(
      ReplicationContext context,
      ReplicaLog replicaLog,
      PeerChannel channel,
      Append header,
      @Nullable LogOrigin origin,
      boolean usesWriteAheadLog,
      Runnable failureHandler) {
    this.context = context;
    this.replicaLog = replicaLog;
    this.log = replicaLog.getStoredLog();
    this.channel = channel;
    this.header = header;
    this.origin = origin;
    this.readBytes =
        usesWriteAheadLog
            ? context.getLimits().bulkWriteBytes() - 1
            : context.getLimits().chunkBytes();
    this.failureHandler = failureHandler;
    this.slotWaiter = () -> context.getLoop().execute(this::startRead);
  }

  void start() {
    if (channel.getTransferSlots().acquireSlot(slotWaiter)) {
      startRead();
    }
  }

  private void startRead() {
    if (ended) {
      return;
    }
    if (isStartDeleted()) {
      context.getLoop().execute(this::reportFailure);
    } else if (origin != null) {
      log.readSnapshot(this::onSnapshotRead);
    } else {
      lastIndexAtStart = log.getLastIndex();
      log.readByIndex(header.previousIndex() + 1, readBytes, IoClass.CATCH_UP, this);
    }
  }

  /** Releases the slot. Reads that are still in flight have no effect. */
  void end() {
    ended = true;
    channel.getTransferSlots().releaseSlot(slotWaiter);
  }

  boolean isAwaitingAck() {
    return lastSentIndex != ShardLog.NO_INDEX;
  }

  boolean isCompletedBy(long durableIndex) {
    return isAwaitingAck() && durableIndex >= lastSentIndex;
  }

  /** Returns whether the chunk held every entry that the log had when the read started. */
  boolean hasReachedLogEnd() {
    return lastSentIndex >= lastIndexAtStart;
  }

  @Override
  public void onEntries(ByteBuffer entries) {
    if (ended) {
      return;
    }
    for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
      lastSentIndex = cursor.getEntry().getIndex();
    }
    channel.sendCatchUpChunk(header, entries);
  }

  @Override
  public void onNotFound() {
    reportFailure();
  }

  @Override
  public void onDamaged(long firstIndex, long lastIndex) {
    if (!ended) {
      replicaLog
          .getRepairer()
          .repairEntries(
              firstIndex,
              lastIndex,
              outcome -> {
                if (outcome == LogRepairer.Outcome.NO_COPY) {
                  replicaLog.markEntryLost(firstIndex);
                }
                reportFailure();
              });
    }
  }

  /** Sends the snapshot's chunk at {@code position}, the count of bytes that the follower has. */
  void sendSnapshotChunk(long position) {
    Snapshot sent = snapshot;
    if (sent == null || position < 0 || position > sent.state().length) {
      return;
    }
    if (isStartDeleted()) {
      // The snapshot may end before the log's new start.
      reportFailure();
      return;
    }
    int start = (int) position;
    int length = Math.min(sent.state().length - start, context.getLimits().chunkBytes());
    context.send(
        channel.getNodeId(),
        Lane.BULK,
        new SnapshotChunk(
            header.shardId(),
            header.epoch(),
            header.round(),
            requireNonNull(origin),
            sent.index(),
            sent.state().length,
            start,
            ByteBuffer.wrap(sent.state(), start, length)));
  }

  private void onSnapshotRead(@Nullable Snapshot stored) {
    if (ended) {
      return;
    }
    Snapshot usable = stored == null ? ShardSnapshot.INITIAL.encode() : stored;
    if (usable.index() < header.previousIndex()) {
      // The stored snapshot is damaged, but the state in memory can replace it.
      replicaLog.getSnapshotWriter().requestSnapshot();
      reportFailure();
      return;
    }
    snapshot = usable;
    lastSentIndex = header.previousIndex();
    sendSnapshotChunk(0);
  }

  private boolean isStartDeleted() {
    return header.previousIndex() + 1 < log.getFirstIndex();
  }

  private void reportFailure() {
    if (!ended) {
      failureHandler.run();
    }
  }
}
