package io.onelog.metadata;

/**
 * The records that a reader has recently lost. The controller keeps it for a day after its last
 * increase.
 *
 * @param updatedAtMs the controller's running time
 */
public record UnreadTotal(Cause cause, UnreadRecords records, long updatedAtMs) {
  /** Why the reader will not get the records. The ordinals are stored. */
  public enum Cause {
    RECORDS_DELETED,
    GROUP_REMOVED
  }
}
