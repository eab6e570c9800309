package io.onelog.replication.context;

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
