package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The stream shards in which a session may have QoS 2 state, as an array that is never modified. A
 * shard is <em>open</em> once its state is known to exist. Each element is:
 *
 * <pre>
 *  63            32 31            1    0
 * +----------------+---------------+------+
 * |   stream id    |  shard index  | open |
 * +----------------+---------------+------+
 * </pre>
 */
final class UsedShards {
  static final long[] NONE = {};

  private static final long OPEN = 1;

  private UsedShards() {}

  /** Returns {@code shards} with {@code shard} added. A shard that is open stays open. */
  static long[] addShard(long[] shards, ShardId shard, boolean open) {
    long packed = ((long) shard.streamId() << 32) | ((long) shard.index() << 1);
    int index = 0;
    while (index < shards.length && (shards[index] & ~OPEN) != packed) {
      index++;
    }
    long[] updated = Arrays.copyOf(shards, Math.max(shards.length, index + 1));
    updated[index] |= open ? packed | OPEN : packed;
    return updated;
  }

  static List<ShardId> listShards(long[] shards, boolean onlyOpen) {
    List<ShardId> listed = new ArrayList<>(shards.length);
    for (long packed : shards) {
      if (!onlyOpen || (packed & OPEN) != 0) {
        listed.add(new ShardId((int) (packed >>> 32), (int) packed >>> 1));
      }
    }
    return listed;
  }
}
