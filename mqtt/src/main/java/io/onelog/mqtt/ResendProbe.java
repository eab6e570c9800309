package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;

/**
 * Collects the answers of other streams' shards on whether they have the first attempt of a QoS 2
 * PUBLISH. The topic may have moved to a new stream in between, and a shard deduplicates only its
 * own messages. A probe also fences the first attempt, in case it is still on its way.
 */
final class ResendProbe implements PublishListener {
  private final MqttConnection connection;
  private final ShardId shard;
  private int pendingCount;
  private boolean isFound;

  /** Expects {@code answerCount} answers for a PUBLISH that now resolves to {@code shard}. */
  ResendProbe(MqttConnection connection, ShardId shard, int answerCount) {
    this.connection = connection;
    this.shard = shard;
    this.pendingCount = answerCount;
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
    isFound |= outcome == PublishOutcome.PACKET_ID_HELD;
    if (outcome == PublishOutcome.FENCED) {
      connection.close(CloseCause.PUBLISH_FENCED);
    } else if (--pendingCount == 0) {
      connection.resume(WaitReason.RESEND_PROBE);
    }
  }
}
