package io.onelog.session.server.state;

import io.onelog.stream.protocol.ConnectionEpochs;

/**
 * Session ids, which have the format of {@link ConnectionEpochs}. Both come from one counter in the
 * session shard's state, and a new session takes the epoch of its first connection as its id.
 */
public final class SessionIds {

  private SessionIds() {}

  /** Returns the id that follows {@code lastId}, which is 0 in a new shard. */
  static long getNextId(long lastId, int shardIndex) {
    return ConnectionEpochs.getNextEpoch(lastId, shardIndex);
  }

  /** Returns the session id under which a connection's will is deduplicated. Bit 62 is set. */
  public static long getWillId(long connectionEpoch) {
    return connectionEpoch | 1L << 62;
  }

  /** Returns the index of the session shard that issued {@code id}. */
  public static int getShardIndex(long id) {
    return ConnectionEpochs.getSessionShardIndex(id);
  }
}
