package io.onelog.transaction.server;

import io.onelog.core.ShardId;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.protocol.TransactionMarker;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the decisions of one loop's coordinators to stream shards and to the controller. It
 * repeats each until it is confirmed, or its coordinator has lost the leadership.
 */
final class DecisionSender {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);

  private record MarkerKey(ShardId shardId, long producerId, long transactionNumber) {}

  private static final class MarkerWrite {
    final TransactionMarker marker;
    final BooleanSupplier isLeader;
    final Runnable onConfirmed;
    int leaderEpoch;
    long resendAtNanos;

    MarkerWrite(TransactionMarker marker, BooleanSupplier isLeader, Runnable onConfirmed) {
      this.marker = marker;
      this.isLeader = isLeader;
      this.onConfirmed = onConfirmed;
    }

    MarkerKey createKey() {
      return new MarkerKey(marker.shard(), marker.producerId(), marker.transactionNumber());
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataClient metadata;
  private final CoalescingTimer retryTimer;
  private final Map<MarkerKey, MarkerWrite> writes = new LinkedHashMap<>();

  DecisionSender(EventLoop loop, Messenger messenger, MetadataClient metadata) {
    this.loop = loop;
    this.messenger = messenger;
    this.metadata = metadata;
    retryTimer = new CoalescingTimer(loop, RETRY_INTERVAL, this::resendMarkers);
    messenger.register(TransactionMarker.Reply.class, (_, reply) -> handleReply(reply));
  }

  /** {@code onConfirmed} never runs during this call, or once {@code isLeader} is false. */
  void writeMarker(TransactionMarker marker, BooleanSupplier isLeader, Runnable onConfirmed) {
    MarkerWrite write = new MarkerWrite(marker, isLeader, onConfirmed);
    writes.put(write.createKey(), write);
    sendMarker(write);
    retryTimer.request();
  }

  /** As {@link #writeMarker}, for a group. */
  void completeOffsets(
      Command.CompleteStagedOffsets command, BooleanSupplier isLeader, Runnable onConfirmed) {
    if (!isLeader.getAsBoolean()) {
      return;
    }
    metadata.submit(
        command,
        result -> {
          if (!result.isOk()) {
            loop.schedule(RETRY_INTERVAL, () -> completeOffsets(command, isLeader, onConfirmed));
          } else if (isLeader.getAsBoolean()) {
            onConfirmed.run();
          }
        });
  }

  private void sendMarker(MarkerWrite write) {
    ShardId shardId = write.marker.shard();
    ShardInfo shard = findShard(shardId);
    if (shard == null) {
      // The shard is deleted, unless this image is older than that of the node that added it.
      write.resendAtNanos = Long.MAX_VALUE;
      metadata.submit(
          new Command.Barrier(),
          result -> {
            write.resendAtNanos = 0;
            if (result.isOk() && findShard(shardId) == null) {
              confirmMarker(write);
            }
          });
    } else if (shard.hasLeader()) {
      write.leaderEpoch = shard.leaderEpoch();
      write.resendAtNanos = loop.getMonotonicNanos() + REPLY_TIMEOUT.toNanos();
      messenger.send(messenger.getShardEndpoint(shard.leaderId(), shardId), write.marker);
    }
  }

  private @Nullable ShardInfo findShard(ShardId shardId) {
    StreamInfo stream = metadata.getMetadata().getStream(shardId.streamId());
    return stream == null ? null : stream.getShard(shardId.index());
  }

  private void handleReply(TransactionMarker.Reply reply) {
    MarkerWrite write =
        writes.get(new MarkerKey(reply.shard(), reply.producerId(), reply.transactionNumber()));
    if (write != null && reply.isCommitted()) {
      confirmMarker(write);
    } else if (write != null) {
      write.resendAtNanos = 0;
    }
  }

  private void confirmMarker(MarkerWrite write) {
    if (writes.remove(write.createKey(), write) && write.isLeader.getAsBoolean()) {
      write.onConfirmed.run();
    }
  }

  private void resendMarkers() {
    long nowNanos = loop.getMonotonicNanos();
    writes.values().removeIf(write -> !write.isLeader.getAsBoolean());
    for (MarkerWrite write : writes.values()) {
      ShardInfo shard = findShard(write.marker.shard());
      if (nowNanos >= write.resendAtNanos
          || (shard != null && shard.leaderEpoch() != write.leaderEpoch)) {
        sendMarker(write);
      }
    }
    if (!writes.isEmpty()) {
      retryTimer.request();
    }
  }
}
