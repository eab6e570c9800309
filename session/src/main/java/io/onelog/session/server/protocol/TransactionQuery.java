package io.onelog.session.server.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Asks a replica of {@code source} to reply as soon as one of the transactions that start at {@code
 * firstOffsets} has an outcome. It replaces the sender's previous query for that shard.
 */
@Since(V3)
@TypeId(1954)
public record TransactionQuery(ShardId source, long[] firstOffsets) implements Message {
  /** The transactions that start at {@code firstOffsets} have committed markers. */
  @Since(V3)
  @TypeId(1955)
  public record Reply(ShardId source, long[] firstOffsets) implements Message {}
}
