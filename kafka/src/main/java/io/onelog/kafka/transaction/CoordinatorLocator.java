package io.onelog.kafka.transaction;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.kafka.cluster.Broker;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.stream.protocol.TransactionCheck;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Creates the coordinator shards on demand, and chooses the node that clients use for each. */
public final class CoordinatorLocator {
  private final VersionGate versionGate;
  private final ClusterView cluster;

  public CoordinatorLocator(VersionGate versionGate, ClusterView cluster) {
    this.versionGate = versionGate;
    this.cluster = cluster;
  }

  /**
   * Gives {@code callback} NONE once the shards exist, a retriable error, or
   * CLUSTER_AUTHORIZATION_FAILED before cluster version 3. Java and librdkafka both treat that as
   * fatal and show the message with it.
   */
  public void ensureCoordinators(Consumer<Errors> callback) {
    if (cluster.isIsolated()
        || cluster.getMetadata().getStream(StreamKind.TRANSACTIONS_ID) != null) {
      callback.accept(Errors.NONE);
      return;
    }
    cluster.synchronizeMetadata(
        isCurrent -> {
          if (versionGate.isActive(V3)) {
            cluster
                .getClient()
                .submit(
                    new Command.CreateTransactionStream(),
                    result ->
                        callback.accept(
                            result.isOk() ? Errors.NONE : Errors.COORDINATOR_NOT_AVAILABLE));
          } else {
            callback.accept(
                isCurrent ? Errors.CLUSTER_AUTHORIZATION_FAILED : Errors.COORDINATOR_NOT_AVAILABLE);
          }
        });
  }

  /** Returns the answer to FindCoordinator. An isolated node sends the client to another one. */
  public @Nullable Broker advertiseCoordinator(KafkaRequest request, String transactionalId) {
    ShardId shardId = TransactionCheck.findCoordinatorShard(cluster.getMetadata(), transactionalId);
    if (shardId == null) {
      return null;
    }
    Broker broker =
        cluster.findBroker(
            cluster.isIsolated() ? cluster.pickOtherBrokerId() : selectNodeId(shardId));
    return broker == null ? null : cluster.translateBroker(request, broker, shardId.index());
  }

  /** Returns the shards that this node reports in ListTransactions. Each has one such node. */
  List<ShardId> listReportedShards(KafkaRequest request) {
    StreamInfo stream = cluster.getMetadata().getStream(StreamKind.TRANSACTIONS_ID);
    List<Broker> brokers = cluster.getBrokers(request);
    // Unlike a leadership, this choice changes only with the list of brokers that the client asks.
    return IntStream.range(0, stream == null || brokers.isEmpty() ? 0 : stream.getShardCount())
        .filter(index -> brokers.get(index % brokers.size()).id() == cluster.getNodeId())
        .mapToObj(index -> new ShardId(StreamKind.TRANSACTIONS_ID, index))
        .toList();
  }

  /**
   * During an election this node holds the client's requests, which spares the client a backoff.
   */
  private int selectNodeId(ShardId shardId) {
    int leaderId = cluster.getMetadata().getLeaderId(shardId);
    return cluster.getMetadata().isAlive(leaderId) && cluster.ensureConnected(leaderId)
        ? leaderId
        : cluster.getNodeId();
  }
}
