package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.metadata.Command;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.protocol.EntryCheckRequest;
import io.onelog.replication.protocol.EntryCheckResponse;
import io.onelog.storage.ShardLog;
import io.onelog.transport.Lane;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the logs of shards that have moved away from this node.
 *
 * <p>The image that shows a replica's removal may be old. The replica may have been added again
 * since, and have joined the ISR with the log that it still has. So it is first suspended, and a
 * barrier then fetches an image that is newer than its last acknowledgment. If that image still
 * lacks the replica, any later addition voids what leaders know of it, and the log may go.
 */
final class ReplicaRemover {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRemover.class);
  private static final int UNITS_PER_DELETION = 50;

  private final ReplicationContext context;
  private final ReplicaTable replicas;

  /** The value is null for a log that has not been opened since this boot or an accepted loss. */
  private final SortedMap<ShardId, @Nullable ShardReplica> suspended = new TreeMap<>();

  /** Suspended logs that have passed the barrier, but may hold commits that the shard has lost. */
  private final SortedSet<ShardId> uncheckedShardIds = new TreeSet<>();

  private final SortedSet<ShardId> orphanedShardIds = new TreeSet<>();
  private final SortedSet<ShardId> deletedLogIds = new TreeSet<>();
  private final BudgetedJob deletionJob;
  private boolean isBarrierPending;

  ReplicaRemover(ReplicationContext context, ReplicaTable replicas) {
    this.context = context;
    this.replicas = replicas;
    deletionJob = new BudgetedJob(context.getLoop(), this::deleteNextReplica);
  }

  boolean isSuspended(ShardId shardId) {
    return suspended.containsKey(shardId);
  }

  /**
   * Takes the replica out of service, since {@code shard} no longer names this node.
   *
   * @param previous the shard in the last image that this node applied
   */
  void suspendReplica(ShardId shardId, ShardInfo shard, @Nullable ShardInfo previous) {
    ShardReplica replica = replicas.getReplica(shardId);
    if (replica != null) {
      replica.getRole().suspend(shard);
      replicas.removeReplica(shardId);
      if (previous != null && isLossAcceptedSince(previous.leaderEpoch(), shard)) {
        replica.close();
        replica = null;
      }
    }
    suspended.putIfAbsent(shardId, replica);
  }

  /**
   * Deletes a replica of a deleted stream: during this call if the work budget allows, or later.
   */
  void scheduleDeletion(ShardId logId) {
    deletedLogIds.add(logId);
    deletionJob.runSteps();
  }

  private boolean deleteNextReplica() {
    if (deletedLogIds.isEmpty()) {
      return false;
    }
    deleteReplica(deletedLogIds.removeFirst());
    context.getLoop().getWorkBudget().charge(UNITS_PER_DELETION);
    return true;
  }

  /** Closes the replica, if it is open or suspended, and deletes its log. */
  private void deleteReplica(ShardId logId) {
    ShardId shardId = logId.withoutLogGeneration();
    ShardReplica replica =
        isSuspended(shardId) ? suspended.remove(shardId) : replicas.getReplica(shardId);
    if (replica != null) {
      replica.close();
      replicas.removeReplica(shardId);
    }
    uncheckedShardIds.remove(shardId);
    context.getStore().deleteLog(logId);
  }

  /** Warns once per boot that the log of {@code shardId} belongs to no shard and is kept. */
  void reportOrphanedLog(ShardId shardId) {
    if (orphanedShardIds.add(shardId)) {
      LOGGER.warn(
          "Keeping shardId={} with sizeBytes={}, whose creation the controller has lost. Save its records with `onelog log export`; an empty data directory frees the space",
          shardId,
          context.getStore().openLog(shardId).getSizeBytes());
    }
  }

  /** Asks the leaders for the last entry of each log that may hold lost commits. */
  void sendEntryChecks() {
    for (ShardId shardId : List.copyOf(uncheckedShardIds)) {
      ShardInfo shard = context.getMetadata().getShard(shardId);
      if (shard == null || shard.replicas().contains(context.getNodeId())) {
        // The next barrier resolves the suspension.
        uncheckedShardIds.remove(shardId);
      } else if (shard.hasLeader()) {
        ShardLog log = context.getStore().openLog(getLogId(shardId));
        context.send(
            shard.leaderId(),
            Lane.LIVE,
            new EntryCheckRequest(
                shardId, shard.leaderEpoch(), log.getLastIndex(), log.getLastEpoch()));
      }
    }
  }

  void onEntryChecked(EntryCheckResponse response) {
    ShardId shardId = response.shardId();
    if (!uncheckedShardIds.contains(shardId)) {
      return;
    }
    ShardLog log = context.getStore().openLog(getLogId(shardId));
    if (response.index() != log.getLastIndex() || response.epoch() != log.getLastEpoch()) {
      return;
    }
    if (response.isCommitted()) {
      deleteMovedReplica(shardId);
      context.getStore().sync();
    } else {
      context
          .getMetadataClient()
          .reportDivergence("shardId=" + shardId + " has moved away after an accepted loss");
    }
  }

  /**
   * Starts a barrier for the suspended replicas, or repeats one that has failed.
   *
   * @param onResolved runs when those that have returned need the current image
   */
  void startBarrier(Runnable onResolved) {
    if (isBarrierPending || suspended.size() == uncheckedShardIds.size()) {
      return;
    }
    isBarrierPending = true;
    List<ShardId> coveredShardIds =
        suspended.keySet().stream().filter(id -> !uncheckedShardIds.contains(id)).toList();
    context
        .getMetadataClient()
        .submit(
            new Command.Barrier(),
            result -> {
              isBarrierPending = false;
              if (result.isOk()) {
                coveredShardIds.forEach(this::resolveSuspension);
                context.getStore().sync();
                onResolved.run();
              }
            });
  }

  private void resolveSuspension(ShardId shardId) {
    ShardInfo shard = context.getMetadata().getShard(shardId);
    if (shard == null || !shard.replicas().contains(context.getNodeId())) {
      if (shard != null && mayHoldLostCommits(shardId, shard)) {
        uncheckedShardIds.add(shardId);
      } else {
        deleteMovedReplica(shardId);
      }
      return;
    }
    ShardReplica replica = suspended.remove(shardId);
    if (replica != null) {
      replicas.addReplica(replica);
    }
  }

  private void deleteMovedReplica(ShardId shardId) {
    deleteReplica(getLogId(shardId));
    context.countEvent(ReplicationEvent.REPLICAS_DELETED);
  }

  private ShardId getLogId(ShardId shardId) {
    ShardInfo shard = context.getMetadata().getShard(shardId);
    return shard == null ? shardId : shardId.toLogId(shard.logGeneration());
  }

  /** Returns whether no leader has compared the log since a loss was accepted in its shard. */
  private boolean mayHoldLostCommits(ShardId shardId, ShardInfo shard) {
    if (!isSuspended(shardId) || suspended.get(shardId) != null) {
      return false;
    }
    ShardLog log = context.getStore().openLog(getLogId(shardId));
    return log.getEndOffset() > 0 && isLossAcceptedSince(log.getLastEpoch(), shard);
  }

  private static boolean isLossAcceptedSince(int epoch, ShardInfo shard) {
    return shard.leaderEpoch() - epoch >= ShardInfo.LOSS_EPOCH_STEP;
  }
}
