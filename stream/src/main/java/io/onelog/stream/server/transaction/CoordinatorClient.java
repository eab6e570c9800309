package io.onelog.stream.server.transaction;

import io.onelog.core.ShardId;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends the {@link TransactionCheck}s of one shard loop, and repeats them until one is decisive.
 */
public final class CoordinatorClient {
  /** A client's next transaction usually starts while its last one is completing. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(2);

  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long RESEND_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** Covers an election of the coordinator, and is below the request timeouts of clients. */
  private static final long CHECK_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** Each message and its coordinator hold a copy of the id, so longer ones are sent in turn. */
  private static final int MAX_SHORT_ID_LENGTH = 256;

  private static final int MAX_SENT_LONG_ID_CHARACTERS = 128 << 10;

  private static final class PendingCheck {
    final TransactionCheck check;
    final Consumer<TransactionCheck.Reply> callback;
    final long startNanos;
    long resendNanos;
    int coordinatorEpoch;
    int chargedCharacters;

    PendingCheck(TransactionCheck check, Consumer<TransactionCheck.Reply> callback, long nowNanos) {
      this.check = check;
      this.callback = callback;
      startNanos = nowNanos;
      resendNanos = nowNanos;
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataView view;
  private final CoalescingTimer retryTimer;
  private final Map<Long, PendingCheck> checksById = new LinkedHashMap<>();
  private long nextCheckId;
  private int sentLongIdCharacters;

  /** Creates the client and registers it with {@code messenger}. */
  public CoordinatorClient(EventLoop loop, Messenger messenger, MetadataView view) {
    this.loop = loop;
    this.messenger = messenger;
    this.view = view;
    retryTimer = new CoalescingTimer(loop, RETRY_INTERVAL, this::retryChecks);
    messenger.register(TransactionCheck.Reply.class, (_, reply) -> handleReply(reply));
  }

  /**
   * Gives {@code callback} a decisive reply, or {@link TransactionCheck.Status#UNAVAILABLE} after a
   * timeout. It never runs during this call.
   */
  public void checkTransaction(
      ShardId shard,
      TransactionalWrite write,
      long producerId,
      int producerEpoch,
      Consumer<TransactionCheck.Reply> callback) {
    if (nextCheckId == 0) {
      // A reply to an earlier process of this node must match no check.
      nextCheckId = loop.getRandom().nextLong(1, Long.MAX_VALUE / 2);
    }
    TransactionCheck check =
        new TransactionCheck(
            nextCheckId++,
            shard,
            write.transactionalId(),
            producerId,
            producerEpoch,
            write.addsShard());
    PendingCheck pending = new PendingCheck(check, callback, loop.getMonotonicNanos());
    checksById.put(check.checkId(), pending);
    sendIfDue(pending);
    retryTimer.request();
  }

  private void handleReply(TransactionCheck.Reply reply) {
    PendingCheck pending = checksById.get(reply.checkId());
    if (pending == null) {
      return;
    }
    if (reply.status() == TransactionCheck.Status.COMPLETING
        || reply.status() == TransactionCheck.Status.UNAVAILABLE) {
      long nowNanos = loop.getMonotonicNanos();
      pending.resendNanos =
          nowNanos + Math.min((nowNanos - pending.startNanos) / 2, MAX_RETRY_DELAY_NANOS);
    } else {
      removeCheck(pending);
      pending.callback.accept(reply);
    }
  }

  private void retryChecks() {
    for (PendingCheck pending : List.copyOf(checksById.values())) {
      TransactionCheck check = pending.check;
      if (loop.getMonotonicNanos() - pending.startNanos < CHECK_TIMEOUT_NANOS) {
        sendIfDue(pending);
      } else {
        removeCheck(pending);
        pending.callback.accept(
            new TransactionCheck.Reply(
                check.checkId(), check.shard(), TransactionCheck.Status.UNAVAILABLE, 0));
      }
    }
    if (!checksById.isEmpty()) {
      retryTimer.request();
    }
  }

  private void removeCheck(PendingCheck pending) {
    checksById.remove(pending.check.checkId());
    sentLongIdCharacters -= pending.chargedCharacters;
  }

  private boolean tryChargeId(PendingCheck pending) {
    int length = pending.check.transactionalId().length();
    if (length <= MAX_SHORT_ID_LENGTH || pending.chargedCharacters > 0) {
      return true;
    }
    if (sentLongIdCharacters >= MAX_SENT_LONG_ID_CHARACTERS) {
      return false;
    }
    pending.chargedCharacters = length;
    sentLongIdCharacters += length;
    return true;
  }

  private void sendIfDue(PendingCheck pending) {
    if (!tryChargeId(pending)) {
      return;
    }
    ClusterMetadata metadata = view.getMetadata();
    ShardId shardId =
        TransactionCheck.findCoordinatorShard(metadata, pending.check.transactionalId());
    ShardInfo shard = shardId == null ? null : metadata.getShard(shardId);
    long nowNanos = loop.getMonotonicNanos();
    if (shardId != null
        && shard != null
        && shard.hasLeader()
        && (nowNanos - pending.resendNanos >= 0
            || shard.leaderEpoch() != pending.coordinatorEpoch)) {
      pending.coordinatorEpoch = shard.leaderEpoch();
      pending.resendNanos = nowNanos + RESEND_TIMEOUT_NANOS;
      messenger.send(messenger.getShardEndpoint(shard.leaderId(), shardId), pending.check);
    }
  }
}
