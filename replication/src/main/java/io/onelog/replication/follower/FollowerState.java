package io.onelog.replication.follower;

import io.onelog.core.codec.WireWriter;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.log.EpochHistories;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.protocol.Ack;
import io.onelog.replication.protocol.Ack.Status;
import io.onelog.replication.protocol.Append;
import io.onelog.replication.protocol.SnapshotChunk;
import io.onelog.storage.Entry;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import io.onelog.storage.WriteCallback;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One epoch in which this node follows a shard's leader.
 *
 * <p>The log is cut only where one of the leader's entries has another epoch than the local one.
 * Messages may therefore be repeated, or overtake each other between lanes, without harm.
 */
public final class FollowerState {
  private final ReplicationContext context;
  private final ReplicaLog log;
  private final ShardLog storedLog;
  private final AckSender ackSender;
  private final SnapshotInstaller installer;
  private final int leaderId;
  private final int epoch;

  /** The log is known to equal the leader's up to this index. */
  private long matchedIndex;

  private long matchedRound;
  private long ackedIndex;
  private boolean bulkWriteInFlight;
  private boolean closed;
  private @Nullable WireWriter receivedSnapshot;

  public FollowerState(
      ReplicationContext context,
      ReplicaLog log,
      AckSender ackSender,
      SnapshotInstaller installer,
      int leaderId,
      int epoch) {
    this.context = context;
    this.log = log;
    this.storedLog = log.getStoredLog();
    this.ackSender = ackSender;
    this.installer = installer;
    this.leaderId = leaderId;
    this.epoch = epoch;
  }

  /** Handles an append whose entries have been validated. The caller schedules their sync. */
  public void onAppend(Append append, EntryCursor cursor, boolean isCatchUp) {
    if (!log.hasEntry(append.previousIndex(), append.previousEpoch())) {
      rejectAppend(append);
      return;
    }
    matchedIndex = Math.max(matchedIndex, append.previousIndex());
    boolean hasEntries = cursor.hasNext();
    if (!skipKnownEntries(cursor)) {
      completeAppend(append, append.isProbe() || hasEntries);
      return;
    }
    long firstIndex = cursor.getEntry().getIndex();
    if (firstIndex <= log.getCommitIndex()) {
      reportDivergence(firstIndex);
      return;
    }
    if (firstIndex <= log.getLastIndex()) {
      log.truncateAfter(firstIndex - 1, cursor.getEntry().getBaseOffset());
    }
    int sizeBytes = cursor.getRemainingBytes();
    // The leader may have a larger write-ahead log than this node.
    if ((isCatchUp && sizeBytes >= context.getLimits().bulkWriteBytes())
        || sizeBytes > context.getStore().getMaxEntryBytes()) {
      beginBulkWrite(append, cursor.sliceRemaining());
    } else {
      do {
        log.appendAndApply(cursor.getEntry());
      } while (cursor.advance());
      matchedIndex = log.getLastIndex();
      completeAppend(append, false);
    }
  }

  /** Answers an append while this replica cannot continue without the leader's snapshot. */
  public void requestSnapshot(Append append) {
    sendAck(append.round(), Status.SNAPSHOT_REQUIRED, 0, 0);
  }

  /**
   * Handles a part of the leader's snapshot.
   *
   * @param isRequired whether this replica has lost its state and, with it, its vote. Otherwise it
   *     keeps a log that the leader's can continue, because it may have acknowledged those entries.
   */
  public void onSnapshotChunk(SnapshotChunk chunk, boolean isRequired) {
    long previousIndex = chunk.origin().firstIndex() - 1;
    int previousEpoch = EpochHistories.findEpochAt(chunk.origin().epochHistory(), previousIndex);
    long committedIndex = Math.min(previousIndex, log.getCommitIndex());
    if (!log.hasEntry(
        committedIndex,
        EpochHistories.findEpochAt(chunk.origin().epochHistory(), committedIndex))) {
      reportDivergence(committedIndex);
      return;
    }
    if (!isRequired && log.hasEntry(previousIndex, previousEpoch)) {
      acknowledgeSnapshot(chunk.round(), Math.max(matchedIndex, previousIndex));
      return;
    }
    WireWriter received = chunk.position() == 0 ? new WireWriter() : receivedSnapshot;
    if (received == null || received.getSize() != chunk.position()) {
      return;
    }
    received.writeRaw(chunk.bytes());
    if (received.getSize() < chunk.totalBytes()) {
      receivedSnapshot = received;
      sendAck(chunk.round(), Status.SNAPSHOT_CHUNK_RECEIVED, received.getSize(), 0);
      return;
    }
    receivedSnapshot = null;
    matchedIndex = 0;
    long round = chunk.round();
    installer.installSnapshot(
        new Snapshot(chunk.snapshotIndex(), received.toByteArray()),
        chunk.origin(),
        lastIndex -> acknowledgeSnapshot(round, lastIndex));
  }

  /** Acknowledges the entries that a sync has made durable. */
  public void onDurable() {
    if (getDurableMatch() > ackedIndex) {
      sendMatchedAck();
    }
  }

  /** Ends the epoch. Nothing is acknowledged afterwards, which makes a later vote final. */
  public void close() {
    context.advanceRoleVersion();
    closed = true;
  }

  /** The leader was elected without this replica's commits, as after an accepted data loss. */
  private void reportDivergence(long index) {
    close();
    context
        .getMetadataClient()
        .reportDivergence(
            "the leader of shardId=%s lacks the committed entry at index=%d"
                .formatted(log.getShardId(), index));
  }

  /** Stops at the first entry that the log lacks, and returns whether there is one. */
  private boolean skipKnownEntries(EntryCursor cursor) {
    while (cursor.advance()) {
      Entry entry = cursor.getEntry();
      if (!log.hasEntry(entry.getIndex(), entry.getEpoch())) {
        return true;
      }
      matchedIndex = Math.max(matchedIndex, entry.getIndex());
    }
    return false;
  }

  /** Drops a chunk that the leader repeats while the first copy still waits for the disk. */
  private void beginBulkWrite(Append append, ByteBuffer entries) {
    if (bulkWriteInFlight) {
      context.countEvent(ReplicationEvent.IGNORED_MESSAGES);
    } else {
      bulkWriteInFlight = true;
      storedLog.appendBulk(entries, new BulkWrite(append));
    }
  }

  private void completeAppend(Append append, boolean isAckRequired) {
    if (append.commitIndex() <= matchedIndex) {
      log.commit(append.commitIndex(), append.commitOffset());
    } else if (matchedIndex == log.getLastIndex()) {
      log.commit(matchedIndex, storedLog.getEndOffset());
    }
    log.advanceLogStart(append.logStartOffset());
    if (isAckRequired || append.round() > matchedRound) {
      matchedRound = Math.max(matchedRound, append.round());
      sendMatchedAck();
    }
  }

  private void rejectAppend(Append append) {
    long index =
        EpochHistories.findPossibleMatch(storedLog, append.previousIndex(), append.previousEpoch());
    sendAck(append.round(), Status.MISMATCHED, index, storedLog.getEpochAt(index));
  }

  private void acknowledgeSnapshot(long round, long newMatchedIndex) {
    matchedIndex = newMatchedIndex;
    matchedRound = Math.max(matchedRound, round);
    sendMatchedAck();
  }

  private long getDurableMatch() {
    return Math.min(matchedIndex, storedLog.getDurableIndex());
  }

  private void sendMatchedAck() {
    ackedIndex = getDurableMatch();
    sendAck(matchedRound, Status.MATCHED, matchedIndex, ackedIndex);
  }

  private void sendAck(long round, Status status, long index, long detail) {
    if (!closed) {
      ackSender.enqueueAck(
          leaderId, new Ack(log.getShardId(), epoch, round, status, index, detail));
    }
  }

  /** A chunk on its way into a segment. If it is rejected, the leader probes again. */
  private final class BulkWrite implements WriteCallback {
    private final Append append;

    BulkWrite(Append append) {
      this.append = append;
    }

    @Override
    public void onAppended(ByteBuffer entries) {
      bulkWriteInFlight = false;
      long lastIndex = log.getLastIndex();
      int lastEpoch = storedLog.getLastEpoch();
      log.getDriver().applyChunk(entries, () -> onApplied(lastIndex, lastEpoch));
    }

    /** The acknowledgment waits for the state, so the next chunk cannot outrun it. */
    private void onApplied(long lastIndex, int lastEpoch) {
      if (!closed && log.hasEntry(lastIndex, lastEpoch)) {
        matchedIndex = Math.max(matchedIndex, lastIndex);
        completeAppend(append, false);
        onDurable();
      }
    }

    @Override
    public void onRejected() {
      bulkWriteInFlight = false;
      context.countEvent(ReplicationEvent.BULK_WRITES_REJECTED);
      if (!closed) {
        rejectAppend(append);
      }
    }
  }
}
