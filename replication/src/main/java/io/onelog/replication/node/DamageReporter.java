package io.onelog.replication.node;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.ReplicaLog;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up a replica's vote when its disk has lost entries or its state. The replica is silent
 * until the controller has recorded that; only then may it discard entries that it acknowledged.
 */
final class DamageReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageReporter.class);

  private final ReplicationContext context;
  private final ReplicaLog log;
  private boolean submitting;
  private boolean stateLossReported;
  private boolean closed;
  private boolean wasRefused;
  private long refusedAtNanos;

  DamageReporter(ReplicationContext context, ReplicaLog log) {
    this.context = context;
    this.log = log;
  }

  /** Returns whether the replica must neither vote, lead, acknowledge nor serve reads. */
  boolean isSilenced() {
    return submitting || log.getStoredLog().isDamaged();
  }

  boolean isSnapshotRequired() {
    return stateLossReported && log.getDriver().isStateLost();
  }

  /** Sends or repeats the report if one is due. */
  void reportDamage(ShardInfo shard) {
    stateLossReported = isSnapshotRequired();
    // The last intact replica keeps its vote and retries, since no other could supply a snapshot.
    boolean isStateLossDue =
        log.getDriver().isStateLost() && !stateLossReported && hasOtherIntactMember(shard);
    // With its vote, a leader would win every election with a log that it cannot replicate.
    boolean isEntryLossDue = log.hasLostUncommittedEntry() && hasOtherIntactMember(shard);
    boolean isLogDamaged = log.getStoredLog().isDamaged();
    boolean isRetryDue = !wasRefused || context.isResponseOverdue(refusedAtNanos);
    if (submitting || !(isLogDamaged || (isRetryDue && (isStateLossDue || isEntryLossDue)))) {
      return;
    }
    submitting = true;
    context.advanceRoleVersion();
    context
        .getMetadataClient()
        .submit(
            isLogDamaged
                ? new Command.ReportDamagedReplicas(List.of(log.getShardId()))
                : new Command.ReportUnreadableReplica(log.getShardId()),
            result -> {
              submitting = false;
              wasRefused = result.status() == CommandResult.Status.UNSAFE;
              refusedAtNanos = context.getTickNanos();
              if (result.isOk() && !closed) {
                LOGGER.warn("Shard {} is damaged and recovers from its leader", log.getShardId());
                context.countEvent(ReplicationEvent.DAMAGE_REPORTS);
                stateLossReported |= isStateLossDue;
                log.clearLostEntry();
                log.getStoredLog().clearDamaged();
              }
            });
  }

  void close() {
    closed = true;
  }

  private boolean hasOtherIntactMember(ShardInfo shard) {
    return shard.isr().stream()
        .anyMatch(nodeId -> nodeId != context.getNodeId() && shard.isIntactIsrMember(nodeId));
  }
}
