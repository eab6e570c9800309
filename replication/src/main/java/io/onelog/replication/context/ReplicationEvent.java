package io.onelog.replication.context;

import java.util.Locale;

/** The events that are counted as {@code onelog.replication.NAME}. */
public enum ReplicationEvent {
  GROUP_COMMITS,
  FRAMES_SENT,
  LEADERSHIPS_ACQUIRED,
  HANDOVERS,
  RESIGNATIONS,
  ISR_PROPOSALS,
  FOLLOWER_TIMEOUTS,
  CONFIRMATION_FAILURES,
  STALE_EPOCH_MESSAGES,
  /** Messages for a shard that this node does not hold, or whose replica may not answer yet. */
  IGNORED_MESSAGES,
  MALFORMED_MESSAGES,
  TRUNCATIONS,
  CATCH_UP_BYTES,
  BULK_WRITES_REJECTED,
  SNAPSHOTS_WRITTEN,
  SNAPSHOTS_INSTALLED,
  /** Logs that were deleted because their shard has moved to other nodes. */
  REPLICAS_DELETED,
  DAMAGE_REPORTS,
  REPAIRS,
  REPAIR_FAILURES,
  SCRUB_BYTES,
  SCRUB_DAMAGED_READS,
  /** Passes that have verified or repaired every entry of which a live replica has a copy. */
  SCRUB_PASSES,
  /** Records that were deleted before a consumer group had read them. */
  UNREAD_RECORDS_DELETED;

  /** Returns the name of the event's counter. */
  public String getMeterName() {
    return "onelog.replication." + name().toLowerCase(Locale.ROOT).replace('_', '.');
  }
}
