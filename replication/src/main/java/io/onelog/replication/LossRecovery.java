package io.onelog.replication;

import java.nio.ByteBuffer;

/** A state machine's part in continuing after an accepted loss. */
public interface LossRecovery {
  /** That of a state machine without records, whose entries all depend on the earlier ones. */
  LossRecovery DEFAULT = new LossRecovery() {};

  /**
   * Returns the record bytes of an entry that covers {@code offsetCount} offsets with no record.
   */
  default ByteBuffer encodeEmptyBatch(long baseOffset, int offsetCount, int leaderEpoch) {
    return ByteBuffer.allocate(0);
  }

  /**
   * Returns whether {@link ShardStateMachine#apply} accepts an entry although earlier ones have
   * been lost. If not, an accepted loss of one entry or of the snapshot discards the effect of all
   * later entries.
   */
  default boolean toleratesLostEntries() {
    return false;
  }

  /**
   * Runs before the snapshot that follows an accepted loss of entries or of a snapshot. A state
   * machine that has acquired leadership must log any change.
   */
  default void onEntriesLost() {}
}
