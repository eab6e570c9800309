package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import java.util.Arrays;
import java.util.List;

/**
 * Looks for the first attempt of a resent QoS 2 PUBLISH in the shards of other streams. A new
 * stream may have taken over the topic in between, and a shard deduplicates only its own messages.
 * A probe also fences the first attempt, in case it is still on its way. The connection is
 * suspended meanwhile.
 */
final class ResendProbe implements PublishListener {
  private final MqttConnection connection;
  private final ShardId shard;
  private int pendingCount;
  private boolean isFound;

  /** Creates the probe of a PUBLISH that now resolves to {@code shard}. */
  ResendProbe(MqttConnection connection, ShardId shard) {
    this.connection = connection;
    this.shard = shard;
  }

  /** Returns the shards of {@code usedShards} that may hold a topic of {@code shard}. */
  static List<ShardId> listCandidates(GatewayContext context, ShardId shard, ShardId[] usedShards) {
    return Arrays.stream(usedShards)
        .filter(other -> context.publishClient.mayShareTopic(shard, other))
        .toList();
  }

  /** Returns the listener of one more probe operation. */
  PublishListener addOperation() {
    pendingCount++;
    return this;
  }

  boolean isFor(ShardId otherShard) {
    return shard.equals(otherShard);
  }

  boolean isPending() {
    return pendingCount > 0;
  }

  /** Returns whether the first attempt is committed in another stream. */
  boolean isFound() {
    return isFound;
  }

  @Override
  public void onComplete(int token, PublishOutcome outcome) {
    if (connection.isClosed()) {
      return;
    }
    isFound |= outcome == PublishOutcome.PACKET_ID_HELD;
    if (outcome == PublishOutcome.FENCED) {
      connection.close(CloseCause.PUBLISH_FENCED);
    } else if (--pendingCount == 0) {
      connection.resume();
    }
  }
}
