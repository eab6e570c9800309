package io.onelog.stream.protocol;

import io.onelog.core.codec.ProtocolConstant;

/**
 * The format of connection epochs. Each session shard has its own counter, so only the epochs of
 * one session shard can be compared. A client id always belongs to the same session shard.
 *
 * <pre>
 *  63  62                  20 19                    0
 * +---+----------------------+-----------------------+
 * | 0 |  counter, from 1     |  session shard index  |
 * +---+----------------------+-----------------------+
 * </pre>
 */
public final class ConnectionEpochs {
  private static final int SHARD_INDEX_BITS = 20;

  @ProtocolConstant private static final int LOSS_STEP_BITS = 32;

  /** Leaves half of the range below bit 62 to the counter. */
  @ProtocolConstant private static final int MAX_LOSS_COUNT = 512;

  private ConnectionEpochs() {}

  /** Returns the value that every epoch must exceed after {@code lossCount} accepted losses. */
  public static long getFloorAfterLosses(int lossCount) {
    return (long) Math.min(lossCount, MAX_LOSS_COUNT) << (LOSS_STEP_BITS + SHARD_INDEX_BITS);
  }

  /** Returns the epoch that follows {@code lastEpoch}, which is 0 in a new session shard. */
  public static long getNextEpoch(long lastEpoch, int sessionShardIndex) {
    return (((lastEpoch >>> SHARD_INDEX_BITS) + 1) << SHARD_INDEX_BITS) | sessionShardIndex;
  }

  /** Returns the index of the session shard that issued {@code epoch}. */
  public static int getSessionShardIndex(long epoch) {
    return (int) (epoch & ((1 << SHARD_INDEX_BITS) - 1));
  }

  /** Returns the fence that excludes {@code connectionEpoch} and no later connection. */
  public static long getExcludingFence(long connectionEpoch) {
    return connectionEpoch + 1;
  }
}
