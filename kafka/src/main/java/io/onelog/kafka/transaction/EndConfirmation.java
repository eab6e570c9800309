package io.onelog.kafka.transaction;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.time.ClusterClock;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.AbandonedRequestCheck;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.transaction.protocol.TransactionalId;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells an EndTxn that has come on another connection than its transaction's last Add request from
 * a late copy of an earlier transaction's EndTxn. An error would do that, because only a live
 * client retries, but KafkaJS sends each EndTxn once. A client closes the connection of a request
 * that it gives up, so this asks its host whether that is still open.
 */
final class EndConfirmation {
  private final EventLoop loop;
  private final ClusterView cluster;

  EndConfirmation(EventLoop loop, ClusterView cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  /** Tells {@code callback} whether {@code request} is meant for the transaction of {@code id}. */
  void confirmRequest(KafkaRequest request, TransactionalId id, Consumer<Boolean> callback) {
    Runnable probe =
        () -> request.checkAbandoned(loop, isAbandoned -> callback.accept(!isAbandoned));
    if (isSentAfterStart(request, id)) {
      probe.run();
    } else if (hasFollowedCoordinator(request, id)) {
      loop.schedule(AbandonedRequestCheck.CLOSE_TIMEOUT, probe);
    } else {
      callback.accept(false);
    }
  }

  /** The width of this node's bounds also stands for the error of the coordinator's clock. */
  private boolean isSentAfterStart(KafkaRequest request, TransactionalId id) {
    ClusterClock clock = loop.getClock();
    long errorMs = clock.getLatestElapsedMillis() - clock.getEarliestElapsedMillis();
    long maxAgeMs =
        TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - request.getEarliestSendNanos())
            + 1;
    return clock.getElapsedMillis() - errorMs - maxAgeMs > id.transaction().startedAtMs();
  }

  /**
   * Returns whether the coordinator has moved during the transaction, either to this node, or while
   * this connection has seen no earlier transaction of the producer begin and not end.
   */
  private boolean hasFollowedCoordinator(KafkaRequest request, TransactionalId id) {
    ClusterMetadata metadata = cluster.getMetadata();
    ShardId shardId = TransactionCheck.findCoordinatorShard(metadata, id.name());
    ShardInfo shard = shardId == null ? null : metadata.getShard(shardId);
    return shard != null
        && shard.leaderEpoch() > id.transaction().getLeaderEpoch()
        && (shard.leaderId() == cluster.getNodeId()
            || request.getClientState().getObservedTransaction().producerId()
                != id.producer().producerId());
  }
}
