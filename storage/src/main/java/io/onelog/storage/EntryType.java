package io.onelog.storage;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;

/** What an {@link Entry} means to replication. Storage treats all types alike. */
public enum EntryType {
  /** State changes and record batches for the shard's state machine. */
  DATA(1),
  /** The first entry of a leader epoch. It is repeated once after an accepted loss. */
  EPOCH_START(2),
  /** Advances the replicated log start offset. */
  LOG_START(3),
  /**
   * Stands in for an entry that no replica could read, after an accepted loss. It has no state
   * bytes and no record, but may cover offsets.
   */
  LOST(4),
  /** Replaces the list of the ranges that an object store holds. */
  @Since(ClusterVersion.V3)
  REMOTE_INDEX(5);

  private final byte code;

  EntryType(int code) {
    this.code = (byte) code;
  }

  byte getCode() {
    return code;
  }

  static boolean isKnownCode(byte code) {
    return code >= DATA.code && code <= REMOTE_INDEX.code;
  }

  static EntryType fromCode(byte code) {
    return switch (code) {
      case 1 -> DATA;
      case 2 -> EPOCH_START;
      case 3 -> LOG_START;
      case 4 -> LOST;
      case 5 -> REMOTE_INDEX;
      default -> throw new IllegalArgumentException("unknown entry type code=" + code);
    };
  }
}
