package io.onelog.transaction.client;

import static io.onelog.core.codec.ClusterVersion.V3;
import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.stream.protocol.TransitTime;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorRequest;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transaction.protocol.CoordinatorResult.Status;
import io.onelog.transaction.protocol.TransactionalId;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations to their coordinators, and repeats them across a failover. Confined to a loop.
 */
public final class TransactionClient {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  /** Longer than an election, and than a coordinator holds an operation. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** Finds out whether the client of a request has given it up. */
  @FunctionalInterface
  public interface AbandonmentCheck {
    /** {@code callback} runs at most once, on the loop of the {@link TransactionClient}. */
    void checkAbandoned(Consumer<Boolean> callback);
  }

  private static final AbandonmentCheck NEVER_ABANDONED = callback -> callback.accept(false);

  private static final class Call {
    final ShardId shardId;
    final CoordinatorOperation operation;
    final Consumer<CoordinatorResult> callback;
    final long deadlineNanos;
    final AbandonmentCheck abandonmentCheck;

    /** {@link ShardInfo#NO_NODE} unless an attempt is in flight. */
    int leaderId = ShardInfo.NO_NODE;

    int leaderEpoch;
    boolean isCheckPending;

    Call(
        ShardId shardId,
        CoordinatorOperation operation,
        Consumer<CoordinatorResult> callback,
        long deadlineNanos,
        AbandonmentCheck abandonmentCheck) {
      this.abandonmentCheck = abandonmentCheck;
      this.shardId = shardId;
      this.operation = operation;
      this.callback = callback;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final Messenger messenger;
  private final MetadataView view;
  private final CoalescingTimer retryTimer;

  /** Each attempt has its own id, because only the last InitProducer's answer is current. */
  private final Map<Long, Call> callsByRequestId = new LinkedHashMap<>();

  private long nextRequestId;

  private TransactionClient(Environment environment, Messenger messenger, MetadataView view) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.messenger = messenger;
    this.view = view;
    retryTimer = new CoalescingTimer(loop, RETRY_INTERVAL, this::retryCalls);
    messenger.register(CoordinatorRequest.Reply.class, (_, reply) -> handleReply(reply));
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onDisconnected(Endpoint peer) {
            callsByRequestId.values().stream()
                .filter(call -> call.leaderId == peer.nodeId())
                .forEach(call -> call.leaderId = ShardInfo.NO_NODE);
          }
        });
  }

  /** Returns the node's one client, which belongs to the main loop, as the arguments do. */
  public static TransactionClient getForMainLoop(
      Environment environment, Messenger messenger, MetadataView view) {
    return environment.getShared(
        TransactionClient.class, () -> new TransactionClient(environment, messenger, view));
  }

  /** {@code callback} runs exactly once, possibly during this call. */
  public void submitOperation(
      CoordinatorOperation operation, Consumer<CoordinatorResult> callback) {
    submitOperation(operation, NEVER_ABANDONED, callback);
  }

  /**
   * As above, for a client's request, whose every repetition must pass {@code abandonmentCheck}.
   */
  public void submitOperation(
      CoordinatorOperation operation,
      AbandonmentCheck abandonmentCheck,
      Consumer<CoordinatorResult> callback) {
    startCall(
        TransactionCheck.findCoordinatorShard(view.getMetadata(), operation.transactionalId()),
        operation,
        abandonmentCheck,
        callback);
  }

  /**
   * Gives {@code callback} the ids in {@code shardIds} that pass {@code filter}, or the first
   * failure.
   */
  public void listIds(
      List<ShardId> shardIds,
      Predicate<TransactionalId> filter,
      Consumer<CoordinatorResult> callback) {
    listPages(shardIds, "", filter, new ArrayList<>(), callback);
  }

  private void listPages(
      List<ShardId> shardIds,
      String lastName,
      Predicate<TransactionalId> filter,
      List<TransactionalId> ids,
      Consumer<CoordinatorResult> callback) {
    if (shardIds.isEmpty()) {
      ids.sort(Comparator.comparing(TransactionalId::name));
      callback.accept(CoordinatorResult.createListing(ids));
      return;
    }
    startCall(
        shardIds.getFirst(),
        new CoordinatorOperation.ListIds(lastName),
        NEVER_ABANDONED,
        page -> {
          if (!page.isOk()) {
            callback.accept(page);
          } else if (page.ids().isEmpty()) {
            listPages(shardIds.subList(1, shardIds.size()), "", filter, ids, callback);
          } else {
            page.ids().stream().filter(filter).forEach(ids::add);
            listPages(shardIds, page.ids().getLast().name(), filter, ids, callback);
          }
        });
  }

  private void startCall(
      @Nullable ShardId shardId,
      CoordinatorOperation operation,
      AbandonmentCheck abandonmentCheck,
      Consumer<CoordinatorResult> callback) {
    if (shardId == null || !versionGate.isActive(V3)) {
      callback.accept(CoordinatorResult.createFailure(Status.UNAVAILABLE));
      return;
    }
    if (nextRequestId == 0) {
      // A reply to the previous boot must match no request.
      nextRequestId = loop.getRandom().nextLong();
    }
    sendAttempt(
        new Call(
            shardId,
            operation,
            callback,
            loop.getMonotonicNanos() + CALL_TIMEOUT.toNanos(),
            abandonmentCheck));
    retryTimer.request();
  }

  private void sendAttempt(Call call) {
    long requestId = nextRequestId++;
    callsByRequestId.put(requestId, call);
    ShardInfo shard = view.getMetadata().getShard(call.shardId);
    call.leaderId = ShardInfo.NO_NODE;
    if (shard != null && shard.hasLeader()) {
      call.leaderId = shard.leaderId();
      call.leaderEpoch = shard.leaderEpoch();
      long sendTimeMs = TransitTime.getSendTimeMs(loop.getClock(), versionGate);
      messenger.send(
          messenger.getShardEndpoint(call.leaderId, call.shardId),
          new CoordinatorRequest(
              requestId, call.shardId, call.leaderEpoch, call.operation, sendTimeMs));
    }
  }

  private void handleReply(CoordinatorRequest.Reply reply) {
    Call call = callsByRequestId.get(reply.requestId());
    if (call != null && reply.result().status() == Status.UNAVAILABLE) {
      call.leaderId = ShardInfo.NO_NODE;
    } else if (call != null) {
      callsByRequestId.remove(reply.requestId());
      call.callback.accept(reply.result());
    }
  }

  private void retryCalls() {
    long nowNanos = loop.getMonotonicNanos();
    for (long requestId : List.copyOf(callsByRequestId.keySet())) {
      Call call = requireNonNull(callsByRequestId.get(requestId));
      ShardInfo shard = view.getMetadata().getShard(call.shardId);
      boolean needsAttempt =
          call.leaderId == ShardInfo.NO_NODE
              || shard == null
              || shard.leaderEpoch() != call.leaderEpoch;
      if (nowNanos >= call.deadlineNanos) {
        callsByRequestId.remove(requestId);
        call.callback.accept(CoordinatorResult.createFailure(Status.UNAVAILABLE));
      } else if (needsAttempt && !call.isCheckPending) {
        call.isCheckPending = true;
        call.abandonmentCheck.checkAbandoned(isAbandoned -> repeatCall(requestId, isAbandoned));
      }
    }
    if (!callsByRequestId.isEmpty()) {
      retryTimer.request();
    }
  }

  /** Does nothing if a reply or the timeout has ended the call during its check. */
  private void repeatCall(long requestId, boolean isAbandoned) {
    Call call = callsByRequestId.remove(requestId);
    if (call != null && isAbandoned) {
      call.callback.accept(CoordinatorResult.createFailure(Status.UNAVAILABLE));
    } else if (call != null) {
      call.isCheckPending = false;
      sendAttempt(call);
    }
  }
}
