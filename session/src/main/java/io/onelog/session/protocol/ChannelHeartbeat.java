package io.onelog.session.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Confirms all channels of a gateway to one shard loop. The arrays have one element per channel. A
 * channel gets a batch in return only if its shard has a newer connection epoch.
 *
 * @param sentAtNanos the gateway's monotonic time
 * @param nextSequences the sequence of the next {@link GatewayFrame.RequestBatch}
 * @param ownershipEpochs a shard with a later epoch acts as on {@link
 *     SessionRequest.ConfirmOwnership}
 */
@TypeId(403)
public record ChannelHeartbeat(
    long sentAtNanos,
    int[] shardIndexes,
    long[] channelIds,
    long[] nextSequences,
    long[] ownershipEpochs)
    implements Message {
  public static final long UNKNOWN_CHANNEL = -1;

  /** Returns a heartbeat whose arrays the caller fills. */
  public static ChannelHeartbeat createEmpty(long sentAtNanos, int channelCount) {
    return new ChannelHeartbeat(
        sentAtNanos,
        new int[channelCount],
        new long[channelCount],
        new long[channelCount],
        new long[channelCount]);
  }

  /**
   * The answer for the same channels.
   *
   * @param nextSequences the sequence of the next {@link ShardFrame.EventBatch}, or {@link
   *     #UNKNOWN_CHANNEL}
   */
  @TypeId(404)
  public record Reply(int[] shardIndexes, long[] channelIds, long[] nextSequences)
      implements Message {}
}
