package io.onelog.session.state;

/**
 * The format of session ids and connection epochs. Both come from one counter in the session
 * shard's state, and a new session takes the epoch of its first connection as its id.
 *
 * <pre>
 *  63  62                  20 19            0
 * +---+----------------------+---------------+
 * | 0 |  counter, from 1     |  shard index  |
 * +---+----------------------+---------------+
 * </pre>
 */
public final class SessionIds {
  private static final int SHARD_INDEX_BITS = 20;

  private SessionIds() {}

  /** Returns the id that follows {@code lastId}, which is 0 in a new shard. */
  static long getNextId(long lastId, int shardIndex) {
    return (((lastId >>> SHARD_INDEX_BITS) + 1) << SHARD_INDEX_BITS) | shardIndex;
  }

  /** Returns the session id under which a connection's will is deduplicated. Bit 62 is set. */
  public static long getWillId(long connectionEpoch) {
    return connectionEpoch | 1L << 62;
  }

  /** Returns the index of the session shard that issued {@code id}. */
  public static int getShardIndex(long id) {
    return (int) (id & ((1 << SHARD_INDEX_BITS) - 1));
  }
}
