package io.onelog.replication.protocol;

import io.onelog.core.ShardId;

/**
 * A follower's answer for one shard.
 *
 * @param epoch the greatest leader epoch that the follower knows; above the leader's, it deposes
 *     that leader whatever the other components say
 * @param round the {@link Append#round} that this answers
 * @param index see {@link Status}
 * @param detail see {@link Status}
 */
public record Ack(ShardId shardId, int epoch, long round, Status status, long index, long detail) {
  /** The meaning of {@code index} and {@code detail}. */
  public enum Status {
    /** The logs are equal up to {@code index}, and the follower's is durable to {@code detail}. */
    MATCHED,
    /** The logs are not equal beyond {@code index}, where the follower has epoch {@code detail}. */
    MISMATCHED,
    /** The follower cannot rebuild its state from its own disk. */
    SNAPSHOT_REQUIRED,
    /** The follower has the first {@code index} bytes of the snapshot. */
    SNAPSHOT_CHUNK_RECEIVED
  }
}
