package io.onelog.replication;

import io.onelog.core.ShardId;

/**
 * A reader that keeps a shard's leader from deleting expired records.
 *
 * @param holder {@code "group NAME"}, or {@link #SESSIONS}
 * @param heldOffset the first offset that the reader still needs
 * @param expiredOffset the start offset that age and size alone would give
 */
public record RetentionHold(ShardId shardId, String holder, long heldOffset, long expiredOffset) {
  /** The holder that stands for the readers behind the {@link RetentionGuard}. */
  public static final String SESSIONS = "MQTT sessions";

  public long getHeldRecordCount() {
    return expiredOffset - heldOffset;
  }
}
