package io.onelog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.metadata.ShardInfo;
import io.onelog.security.Principal;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.protocol.TransitTime;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.shard.ProduceCallback;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.stream.server.shard.ProducedBatch;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Lane;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the batches of site ports to their shards' leaders, for the shards of one shard loop. The
 * leader may be this node.
 *
 * <p>A shard's batches leave in arrival order, and are in flight to one node at a time. When that
 * node is lost or replaced, the batches of idempotent producers are sent again, and the next leader
 * discards duplicates. Any other batch is sent once: it is awaited while its node can answer, and
 * otherwise gets the error of a lost leadership.
 */
final class BatchForwarder implements PeerListener {
  /** Covers the detection of a silent leader, and the elections of the controller and the shard. */
  private static final Duration MAX_WAIT_TIME = Duration.ofSeconds(5);

  /** Frees a batch whose result was dropped. Its request has a timeout of its own. */
  private static final Duration RESULT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private record Write(
      long sequence,
      ProducedBatch batch,
      Principal principal,
      boolean isIdempotent,
      long receivedNanos,
      @Nullable BooleanSupplier isClientClosed,
      ProduceCallback callback) {
    boolean isAbandoned() {
      return isClientClosed != null && isClientClosed.getAsBoolean();
    }

    /** Returns whether a late append could follow its client's later batches, or an abort. */
    boolean isUnfenced() {
      TransactionalWrite transaction = batch.transaction();
      return isClientClosed != null
          && (transaction == null ? !isIdempotent : !transaction.addsShard());
    }

    Write asResent() {
      return new Write(
          sequence,
          batch.withResent(true),
          principal,
          isIdempotent,
          receivedNanos,
          isClientClosed,
          callback);
    }
  }

  /** The batches of one shard that have no outcome. */
  private static final class ShardQueue {
    final NavigableMap<Long, Write> waitingBySequence = new TreeMap<>();

    /** In the order of sending, all to {@link #nodeId}. */
    final SequencedMap<Long, Write> sentByAttemptId = new LinkedHashMap<>();

    int nodeId = ShardInfo.NO_NODE;
    long incarnation;

    /** Set by a refusal. Nothing is sent until the later batches have been refused too. */
    boolean isDraining;

    boolean isEmpty() {
      return waitingBySequence.isEmpty() && sentByAttemptId.isEmpty();
    }
  }

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final ClusterView cluster;
  private final BatchDispatcher dispatcher;
  private final HeldBytes heldBytes;
  private final Counter forwardedCounter;
  private final CoalescingTimer retryTimer;
  private final Map<ShardId, ShardQueue> queuesByShard = new LinkedHashMap<>();
  private final Map<Long, ShardQueue> queuesByAttemptId = new HashMap<>();
  private long nextId;
  private boolean isCheckScheduled;

  BatchForwarder(BatchDispatcher dispatcher, HeldBytes heldBytes) {
    Environment environment = dispatcher.getShards().getEnvironment();
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.cluster = dispatcher.getShards().getCluster();
    this.dispatcher = dispatcher;
    this.heldBytes = heldBytes;
    this.forwardedCounter =
        environment.metrics().counter("onelog.kafka.forwarded", "api", "Produce");
    this.retryTimer = new CoalescingTimer(loop, RETRY_INTERVAL, this::advanceQueues);
    cluster
        .getMessenger()
        .register(
            ForwardedBatch.Result.class,
            (_, result) -> handleResult(result.attemptId(), result.toResult()));
    cluster.getMessenger().register(ForwardedBatch.ClientQuery.class, this::answerClientQuery);
    cluster.getMessenger().addListener(this);
    cluster.getClient().addListener(_ -> requestRetry());
  }

  /**
   * As {@link BatchDispatcher#dispatchBatch}, wherever the shard's leader is.
   *
   * @param isClientClosed null if the batch is to be stored even after its client's close
   */
  void forwardBatch(
      ProducedBatch batch,
      Principal principal,
      @Nullable BooleanSupplier isClientClosed,
      ProduceCallback callback) {
    if (!heldBytes.tryAddBatch(batch)) {
      callback.onComplete(heldBytes.createRefusal());
      return;
    }
    if (nextId == 0) {
      // A result for an earlier process of this node must match no attempt.
      nextId = loop.getRandom().nextLong(1, Long.MAX_VALUE / 2);
    }
    boolean isIdempotent =
        batch.error() == null
            && new RecordBatch().wrap(batch.sent(), batch.sent().position()).getProducerId()
                != RecordBatch.NO_PRODUCER_ID;
    Write write =
        new Write(
            nextId++,
            batch,
            principal,
            isIdempotent,
            loop.getMonotonicNanos(),
            isClientClosed,
            callback);
    ShardQueue queue = queuesByShard.computeIfAbsent(batch.shardId(), _ -> new ShardQueue());
    queue.waitingBySequence.put(write.sequence(), write);
    if (queue.waitingBySequence.size() == 1) {
      sendBatches(batch.shardId(), queue);
    }
    if (!queue.waitingBySequence.isEmpty()) {
      retryTimer.request();
    }
    scheduleCheck();
  }

  @Override
  public void onDisconnected(Endpoint peer) {
    if (peer.isMain() || peer.nodeId() == cluster.getNodeId()) {
      for (ShardQueue queue : queuesByShard.values()) {
        if (queue.nodeId == peer.nodeId()) {
          recallBatches(queue);
        }
      }
      requestRetry();
    }
  }

  private void requestRetry() {
    if (!queuesByShard.isEmpty()) {
      retryTimer.request();
    }
  }

  /** Timeouts and the isolation of this node cause no event. */
  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(
          CHECK_INTERVAL,
          () -> {
            isCheckScheduled = false;
            advanceQueues();
          });
    }
  }

  private void advanceQueues() {
    queuesByShard.forEach(
        (shardId, queue) -> {
          queue.isDraining &= !queue.sentByAttemptId.isEmpty();
          expireBatches(queue);
          sendBatches(shardId, queue);
          if (!queue.waitingBySequence.isEmpty()) {
            retryTimer.request();
          }
        });
    queuesByShard.values().removeIf(ShardQueue::isEmpty);
    if (!queuesByShard.isEmpty()) {
      scheduleCheck();
    }
  }

  private void sendBatches(ShardId shardId, ShardQueue queue) {
    int targetId = findTargetId(shardId);
    if (queue.nodeId != cluster.getNodeId()
        && cluster.getMetadata().getIncarnation(queue.nodeId) != queue.incarnation) {
      recallBatches(queue);
    }
    if (!queue.sentByAttemptId.isEmpty() && queue.nodeId != targetId) {
      boolean canAnswer =
          queue.nodeId == cluster.getNodeId()
              || (cluster.getMetadata().isAlive(queue.nodeId) && !cluster.isIsolated());
      if (canAnswer && !queue.sentByAttemptId.values().stream().allMatch(Write::isIdempotent)) {
        return;
      }
      recallBatches(queue);
    }
    if (targetId == ShardInfo.NO_NODE
        || queue.waitingBySequence.isEmpty()
        || !cluster.ensureConnected(targetId)) {
      return;
    }
    queue.nodeId = targetId;
    queue.incarnation = cluster.getMetadata().getIncarnation(targetId);
    while (!queue.waitingBySequence.isEmpty()
        && !queue.isDraining
        && !loop.getWorkBudget().isExhausted()) {
      sendBatch(queue, queue.waitingBySequence.pollFirstEntry().getValue());
    }
  }

  /** Where this node knows no other way, its own dispatcher supplies the error. */
  private int findTargetId(ShardId shardId) {
    ShardInfo shard = cluster.getMetadata().getShard(shardId);
    return shard == null || cluster.isIsolated()
        ? cluster.getNodeId()
        : cluster.findLiveLeaderId(shard);
  }

  private void sendBatch(ShardQueue queue, Write write) {
    // The client may have aborted this transaction, and begun the next one in the same epoch. Or it
    // may have repeated a waiting batch without a sequence elsewhere, and sent later ones.
    boolean isUnfenced =
        write.batch().transaction() != null
            || (!write.isIdempotent()
                && loop.getMonotonicNanos() - write.receivedNanos() >= RETRY_INTERVAL.toNanos());
    if (isUnfenced && write.isAbandoned()) {
      completeWrite(
          write,
          ProduceResult.createFailure(
              ProduceError.REQUEST_TIMED_OUT, "the client has closed its connection"));
      return;
    }
    long attemptId = nextId++;
    queue.sentByAttemptId.put(attemptId, write);
    queuesByAttemptId.put(attemptId, queue);
    ProducedBatch batch = write.batch();
    if (queue.nodeId == cluster.getNodeId()) {
      dispatcher.dispatchBatch(batch, result -> handleResult(attemptId, result));
      return;
    }
    forwardedCounter.increment();
    Messenger messenger = cluster.getMessenger();
    messenger.send(
        messenger.getShardEndpoint(queue.nodeId, batch.shardId()),
        new ForwardedBatch(
            attemptId,
            batch.shardId(),
            write.principal(),
            batch.image().getAccessControl().version(),
            batch.isOnlyBatch(),
            batch.transaction(),
            batch.sent().duplicate(),
            batch.isResent() && versionGate.isActive(ClusterVersion.V4),
            write.isUnfenced()
                ? TransitTime.getSendTimeMs(loop.getClock(), versionGate)
                : TransitTime.UNCHECKED));
  }

  private void answerClientQuery(Endpoint leader, ForwardedBatch.ClientQuery query) {
    ShardQueue queue = queuesByAttemptId.get(query.attemptId());
    boolean isAbandoned =
        queue == null || requireNonNull(queue.sentByAttemptId.get(query.attemptId())).isAbandoned();
    var status =
        new ForwardedBatch.ClientStatus(
            query.attemptId(),
            isAbandoned,
            TransitTime.getSendTimeMs(loop.getClock(), versionGate));
    // The batches that have delayed this one may fill one lane, and a replica's catch-up the other.
    for (Lane lane : Lane.values()) {
      cluster.getMessenger().send(leader, lane, status);
    }
  }

  private void handleResult(long attemptId, ProduceResult result) {
    ShardQueue queue = queuesByAttemptId.remove(attemptId);
    if (queue == null) {
      return;
    }
    Write write = requireNonNull(queue.sentByAttemptId.remove(attemptId));
    if (result.error() == ProduceError.NOT_LEADER_OR_FOLLOWER
        && write.isIdempotent()
        && awaitsLeader(write.batch().shardId())) {
      queue.isDraining = true;
      queue.waitingBySequence.put(write.sequence(), write);
      retryTimer.request();
    } else {
      completeWrite(write, result);
    }
  }

  /** Returns false where a refusal stands until lost nodes return. */
  private boolean awaitsLeader(ShardId shardId) {
    ShardInfo shard = cluster.getMetadata().getShard(shardId);
    return shard != null
        && !cluster.isIsolated()
        && cluster.getMetadata().listLiveInSyncReplicas(shard).size() >= ShardInfo.MIN_ISR_SIZE;
  }

  /** Gives up the attempts in flight, whose batches may or may not have been appended. */
  private void recallBatches(ShardQueue queue) {
    queue.sentByAttemptId.forEach(
        (attemptId, write) -> {
          queuesByAttemptId.remove(attemptId);
          if (write.isIdempotent()) {
            queue.waitingBySequence.put(write.sequence(), write.asResent());
          } else {
            completeWrite(
                write,
                ProduceResult.createFailure(
                    ProduceError.NOT_LEADER_OR_FOLLOWER, "the connection to the leader was lost"));
          }
        });
    queue.sentByAttemptId.clear();
    queue.isDraining = false;
  }

  private void expireBatches(ShardQueue queue) {
    while (isOlderThan(queue.waitingBySequence.firstEntry(), MAX_WAIT_TIME)) {
      completeWrite(
          queue.waitingBySequence.pollFirstEntry().getValue(),
          ProduceResult.createFailure(
              ProduceError.NOT_LEADER_OR_FOLLOWER,
              "no leader was reachable within " + MAX_WAIT_TIME.toSeconds() + " s"));
    }
    while (isOlderThan(queue.sentByAttemptId.firstEntry(), RESULT_TIMEOUT)) {
      handleResult(
          queue.sentByAttemptId.firstEntry().getKey(),
          ProduceResult.createFailure(
              ProduceError.REQUEST_TIMED_OUT, "the leader has not answered"));
    }
  }

  private boolean isOlderThan(Map.@Nullable Entry<Long, Write> entry, Duration age) {
    return entry != null
        && loop.getMonotonicNanos() - entry.getValue().receivedNanos() > age.toNanos();
  }

  private void completeWrite(Write write, ProduceResult result) {
    heldBytes.removeBatch(write.batch());
    write.callback().onComplete(result);
  }
}
