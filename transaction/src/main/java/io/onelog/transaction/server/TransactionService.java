package io.onelog.transaction.server;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.ShardStateMachineFactory;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.transaction.protocol.CoordinatorRequest;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the coordinator shards of one shard loop. Confined to that loop. */
public final class TransactionService {
  private final CoordinatorContext context;
  private final Messenger messenger;
  private final ReplicaManager replicas;
  private final StateBudget budget;
  private final RequestOrder requestOrder;

  public TransactionService(
      Environment environment,
      TransactionConfig config,
      Messenger messenger,
      MetadataClient metadata,
      ReplicaManager replicas) {
    this.messenger = messenger;
    this.replicas = replicas;
    requestOrder = new RequestOrder(environment.loop().getClock());
    context =
        new CoordinatorContext(
            environment,
            config,
            metadata,
            new DecisionSender(environment.loop(), messenger, metadata));
    budget =
        new StateBudget(
            HeapShare.TRANSACTIONS,
            stream -> stream.getKind() == StreamKind.TRANSACTIONS,
            metadata,
            environment);
    messenger.register(CoordinatorRequest.class, this::handleRequest);
    messenger.register(TransactionCheck.class, this::handleCheck);
  }

  /** Returns a factory that leaves the shards of all other streams to {@code otherFactory}. */
  public ShardStateMachineFactory extendFactory(ShardStateMachineFactory otherFactory) {
    return (replica, stream) ->
        stream.getKind() == StreamKind.TRANSACTIONS
            ? new CoordinatorShard(context, replica, budget.openAccount(replica.getShardId()))
            : otherFactory.createStateMachine(replica, stream);
  }

  private void handleRequest(Endpoint sender, CoordinatorRequest request) {
    Consumer<CoordinatorResult> callback =
        result -> sendReply(sender, new CoordinatorRequest.Reply(request.requestId(), result));
    Coordinator coordinator = findCoordinator(request.shardId());
    if (coordinator == null
        || coordinator.getLeaderEpoch() != request.leaderEpoch()
        || !requestOrder.admitRequest(request)) {
      callback.accept(CoordinatorResult.createFailure(CoordinatorResult.Status.UNAVAILABLE));
    } else {
      coordinator.handleOperation(request.operation(), callback);
    }
  }

  private void handleCheck(Endpoint sender, TransactionCheck check) {
    Consumer<CoordinatorResult> callback =
        result ->
            sendReply(
                sender,
                new TransactionCheck.Reply(
                    check.checkId(),
                    check.shard(),
                    toCheckStatus(result.status()),
                    result.isOk() ? result.transactionNumber() : 0));
    Coordinator coordinator =
        findCoordinator(
            TransactionCheck.findCoordinatorShard(
                context.metadata().getMetadata(), check.transactionalId()));
    if (coordinator == null) {
      callback.accept(CoordinatorResult.createFailure(CoordinatorResult.Status.UNAVAILABLE));
    } else {
      coordinator.checkShard(check, callback);
    }
  }

  private static TransactionCheck.Status toCheckStatus(CoordinatorResult.Status status) {
    return switch (status) {
      case OK -> TransactionCheck.Status.INCLUDED;
      case COMPLETING -> TransactionCheck.Status.COMPLETING;
      case NOT_INCLUDED -> TransactionCheck.Status.NOT_INCLUDED;
      case FENCED -> TransactionCheck.Status.FENCED;
      case UNKNOWN_PRODUCER -> TransactionCheck.Status.UNKNOWN_PRODUCER;
      default -> TransactionCheck.Status.UNAVAILABLE;
    };
  }

  private @Nullable Coordinator findCoordinator(@Nullable ShardId shardId) {
    Replica replica = shardId == null ? null : replicas.getReplica(shardId);
    return replica != null && replica.getStateMachine() instanceof CoordinatorShard shard
        ? shard.getCoordinator()
        : null;
  }

  /**
   * A node may be asked before it has learned the cluster version. The sender repeats its request.
   */
  private void sendReply(Endpoint peer, Message reply) {
    if (context.environment().getVersionGate().isActive(V3)) {
      messenger.send(peer, reply);
    }
  }
}
