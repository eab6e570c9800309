package io.onelog.replication;

import io.onelog.core.ShardId;

/**
 * A reader that keeps a shard's leader from deleting expired records.
 *
 * @param holder {@code "group ID"}, {@code "client ID"}, or {@link #SESSIONS}
 * @param heldOffset the first offset that the reader still needs, plus the {@link SkippedOffsets}
 *     between it and {@code expiredOffset}
 * @param expiredOffset the start offset that age and size alone would give
 * @param heldBytes the size of the segments that end between the two offsets
 */
public record RetentionHold(
    ShardId shardId, String holder, long heldOffset, long expiredOffset, long heldBytes) {
  /** The holder that stands for the readers that the {@link RetentionGuard} does not name. */
  public static final String SESSIONS = "MQTT sessions";

  public static String formatClientHolder(String clientId) {
    return "client " + clientId;
  }

  public long getHeldRecordCount() {
    return expiredOffset - heldOffset;
  }
}
