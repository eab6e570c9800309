package io.onelog.session.protocol;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;
import java.time.Duration;

/**
 * Confirms all channels of a gateway to one shard loop. The arrays have one element per channel. A
 * channel gets a batch in return only if its shard has a newer connection epoch.
 *
 * @param sentAtNanos the gateway's monotonic time
 * @param nextSequences the sequence of the next {@link GatewayFrame.RequestBatch}
 * @param ownershipEpochs a shard with a later epoch acts as on {@link
 *     SessionRequest.ConfirmOwnership}
 * @param isPaced whether both ends send small batches only at multiples of {@link #PACING_PERIOD}
 */
@TypeId(403)
public record ChannelHeartbeat(
    long sentAtNanos,
    int[] shardIndexes,
    long[] channelIds,
    long[] nextSequences,
    long[] ownershipEpochs,
    @Since(V4) boolean isPaced)
    implements GatewayMessage {
  public static final long UNKNOWN_CHANNEL = -1;

  public static final Duration PACING_PERIOD = Duration.ofMillis(50);

  /** A batch of this many requests or events does not wait for the {@link #PACING_PERIOD}. */
  public static final int MAX_PACED_BATCH_SIZE = 16;

  /** Returns a heartbeat whose arrays the caller fills. */
  public static ChannelHeartbeat createEmpty(long sentAtNanos, int channelCount, boolean isPaced) {
    return new ChannelHeartbeat(
        sentAtNanos,
        new int[channelCount],
        new long[channelCount],
        new long[channelCount],
        new long[channelCount],
        isPaced);
  }

  @Override
  public boolean isAllowedFromGateway(int senderId) {
    int count = shardIndexes.length;
    return channelIds.length == count
        && nextSequences.length == count
        && ownershipEpochs.length == count;
  }

  @Override
  public boolean isForwardable() {
    return true;
  }

  /**
   * The answer for the same channels.
   *
   * @param nextSequences the sequence of the next {@link ShardFrame.EventBatch}, or {@link
   *     #UNKNOWN_CHANNEL}
   * @param sentAtNanos that of the heartbeat, or 0
   */
  @TypeId(404)
  public record Reply(
      int[] shardIndexes, long[] channelIds, long[] nextSequences, @Since(V4) long sentAtNanos)
      implements Message {
    @Override
    public boolean isForwardable() {
      return true;
    }
  }
}
