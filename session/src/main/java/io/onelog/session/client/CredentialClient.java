package io.onelog.session.client;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.CredentialChange;
import io.onelog.session.CredentialOutcome;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.protocol.CredentialRequest;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends changes of device credentials to the leaders of their session shards, from any node. Each
 * shard has one request in flight, which is repeated until it is committed or its call times out.
 */
public final class CredentialClient {
  /** The most changes that may wait. A single call may be larger. */
  private static final int MAX_PENDING_CHANGES = 200_000;

  private final EventLoop loop;
  private final Duration resendInterval;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final Map<Integer, ShardQueue> queues = new TreeMap<>();
  private int pendingChangeCount;

  /** Creates the client and registers it with {@code messenger} and {@code metadataView}. */
  public CredentialClient(
      EventLoop loop, SessionConfig config, Messenger messenger, MetadataView metadataView) {
    this.loop = loop;
    this.resendInterval = config.timeouts().heartbeatInterval();
    this.messenger = messenger;
    this.metadataView = metadataView;
    messenger.register(CredentialRequest.Reply.class, (_, reply) -> handleReply(reply));
    metadataView.addListener(_ -> queues.values().forEach(ShardQueue::followLeader));
  }

  /**
   * Applies {@code changes}; those of one client id in order. The {@code callback} never runs
   * during the call. It receives the outcome once all of them are committed, or null if too many
   * changes are waiting or {@code timeout} has passed. Any of them may then have been applied, but
   * none takes effect after a later call for the same client id has succeeded.
   */
  public void applyChanges(
      List<CredentialChange> changes,
      Duration timeout,
      Consumer<@Nullable CredentialOutcome> callback) {
    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (changes.isEmpty()) {
      loop.execute(() -> callback.accept(CredentialOutcome.NONE));
      return;
    }
    if (sessionStream == null || pendingChangeCount >= MAX_PENDING_CHANGES) {
      loop.execute(() -> callback.accept(null));
      return;
    }
    Map<Integer, List<CredentialChange>> changesByShard = new TreeMap<>();
    for (CredentialChange change : changes) {
      int shardIndex =
          ClientIdPartitioner.getShardIndex(change.clientId(), sessionStream.getShardCount());
      changesByShard.computeIfAbsent(shardIndex, _ -> new ArrayList<>()).add(change);
    }
    Call call = new Call(changes.size(), changesByShard.size(), timeout, callback);
    changesByShard.forEach(
        (shardIndex, shardChanges) ->
            queues
                .computeIfAbsent(shardIndex, ShardQueue::new)
                .addBatch(new Batch(call, shardChanges)));
  }

  private void handleReply(CredentialRequest.Reply reply) {
    ShardQueue queue = queues.get(reply.shardIndex());
    if (queue != null) {
      queue.handleReply(reply);
    }
  }

  /** The changes of one call that belong to one shard. */
  private record Batch(Call call, List<CredentialChange> changes) {}

  private final class Call {
    private final int changeCount;
    private final Cancellable timer;
    private final Consumer<@Nullable CredentialOutcome> callback;
    private int remainingBatchCount;
    private CredentialOutcome outcome = CredentialOutcome.NONE;

    Call(
        int changeCount,
        int batchCount,
        Duration timeout,
        Consumer<@Nullable CredentialOutcome> callback) {
      this.changeCount = changeCount;
      this.remainingBatchCount = batchCount;
      this.callback = callback;
      pendingChangeCount += changeCount;
      timer = loop.schedule(timeout, this::expire);
    }

    void completeBatch(CredentialOutcome batchOutcome) {
      outcome = outcome.add(batchOutcome);
      if (--remainingBatchCount == 0) {
        timer.cancel();
        complete(outcome);
      }
    }

    private void expire() {
      queues.values().forEach(queue -> queue.removeCall(this));
      complete(null);
    }

    private void complete(@Nullable CredentialOutcome result) {
      pendingChangeCount -= changeCount;
      callback.accept(result);
    }
  }

  private final class ShardQueue {
    private static final int NO_LEADER_EPOCH = -1;

    private final int shardIndex;
    private final Queue<Batch> batches = new ArrayDeque<>();
    private @Nullable Cancellable resendTimer;

    // The request in flight, which carries the first batch.
    private long requestId;
    private int leaderEpoch = NO_LEADER_EPOCH;
    private long version;

    ShardQueue(int shardIndex) {
      this.shardIndex = shardIndex;
    }

    void addBatch(Batch batch) {
      batches.add(batch);
      if (batches.size() == 1) {
        startRequest();
      }
    }

    void removeCall(Call call) {
      boolean isInFlight = !batches.isEmpty() && batches.element().call().equals(call);
      batches.removeIf(batch -> batch.call().equals(call));
      if (isInFlight) {
        startRequest();
      }
    }

    void followLeader() {
      ShardInfo shard = findShardWithLeader();
      if (!batches.isEmpty() && shard != null && shard.leaderEpoch() != leaderEpoch) {
        startRequest();
      }
    }

    void handleReply(CredentialRequest.Reply reply) {
      if (batches.isEmpty() || reply.requestId() != requestId) {
        return;
      }
      version = reply.version();
      CredentialOutcome outcome = reply.outcome();
      if (outcome != null) {
        Call call = batches.remove().call();
        startRequest();
        call.completeBatch(outcome);
      } else {
        sendRequest();
      }
    }

    private void startRequest() {
      if (resendTimer != null) {
        resendTimer.cancel();
        resendTimer = null;
      }
      if (!batches.isEmpty()) {
        // Random, so that the reply to a request of this node's previous process matches nothing.
        requestId = loop.getRandom().nextLong();
        resendTimer = loop.schedulePeriodic(resendInterval, this::sendRequest);
        sendRequest();
      }
    }

    private void sendRequest() {
      ShardInfo shard = findShardWithLeader();
      if (shard == null) {
        return;
      }
      if (shard.leaderEpoch() != leaderEpoch) {
        leaderEpoch = shard.leaderEpoch();
        version = 0;
      }
      messenger.send(
          ClientIdPartitioner.getShardEndpoint(messenger, shard.leaderId(), shardIndex),
          new CredentialRequest(
              requestId, shardIndex, leaderEpoch, version, batches.element().changes()));
    }

    private @Nullable ShardInfo findShardWithLeader() {
      StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
      ShardInfo shard = sessionStream == null ? null : sessionStream.shards().get(shardIndex);
      return shard != null && shard.hasLeader() ? shard : null;
    }
  }
}
