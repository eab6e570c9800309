package io.onelog.replication.context;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.BulkWriteDetector;
import io.onelog.replication.ReplicationConfig;
import io.onelog.replication.round.RoundClock;
import io.onelog.replication.round.SyncBarrier;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the replication services of one node's loops share. It is thread-safe. */
public final class SharedReplicationState {
  private final int transfersPerPeer;
  private final RoundClock roundClock;
  private final SyncBarrier syncBarrier = new SyncBarrier();
  private final BulkWriteDetector.NodeRate sessionWriteRate = new BulkWriteDetector.NodeRate();
  private final BulkWriteDetector.NodeRate streamWriteRate = new BulkWriteDetector.NodeRate();
  private final ScrubPasses scrubPasses = new ScrubPasses();
  private final Map<Integer, TransferSlots> transferSlotsByPeerId = new ConcurrentHashMap<>();

  public SharedReplicationState(ReplicationConfig config) {
    transfersPerPeer = config.limits().transfersPerPeer();
    roundClock =
        new RoundClock(
            config.groupCommitInterval(), config.maxFlushDeferral(), config.roundTokenInterval());
  }

  public RoundClock getRoundClock() {
    return roundClock;
  }

  /** A command is a write to a stream and one to a session shard, so those are counted apart. */
  public BulkWriteDetector.NodeRate getBulkWriteRate(ShardId shardId) {
    return shardId.streamId() == StreamInfo.SESSION_STREAM_ID ? sessionWriteRate : streamWriteRate;
  }

  public ScrubPasses getScrubPasses() {
    return scrubPasses;
  }

  public TransferSlots getTransferSlots(int peerId) {
    return transferSlotsByPeerId.computeIfAbsent(peerId, _ -> new TransferSlots(transfersPerPeer));
  }

  SyncBarrier getSyncBarrier() {
    return syncBarrier;
  }
}
