package io.onelog.stream.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * One part of the state that a child shard inherits from its parent's leader.
 *
 * @param attempt rises with the parent's leader epoch, and with each attempt within one
 * @param index counts from 0 in each attempt. The first chunk discards what earlier attempts sent.
 * @param changes state changes without a format version
 */
@Since(ClusterVersion.V3)
@TypeId(2002)
public record HandoffChunk(ShardId child, int parentIndex, long attempt, int index, byte[] changes)
    implements Message {
  /** The child has committed the chunk. */
  @Since(ClusterVersion.V3)
  @TypeId(2003)
  public record Reply(ShardId child, int parentIndex, long attempt, int index) implements Message {}
}
