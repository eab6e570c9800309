package io.onelog.transaction.server;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** An upper bound of the elapsed time of each transactional id's last abort, for one leadership. */
final class AbortTimes {
  private static final int MAX_ID_COUNT = 1_024;

  /** By the hash of the id, which may be long. Oldest first. */
  private final SequencedMap<Integer, Long> timesMsByHash = new LinkedHashMap<>();

  /** Stands for the aborts of earlier leaders, and for those beyond {@link #MAX_ID_COUNT}. */
  private long unlistedTimeMs;

  AbortTimes(long startTimeMs) {
    unlistedTimeMs = startTimeMs;
  }

  void recordAbort(String name, long nowMs) {
    timesMsByHash.putLast(name.hashCode(), nowMs);
    if (timesMsByHash.size() > MAX_ID_COUNT) {
      unlistedTimeMs = timesMsByHash.pollFirstEntry().getValue();
    }
  }

  long getTimeMs(String name) {
    return timesMsByHash.getOrDefault(name.hashCode(), unlistedTimeMs);
  }
}
