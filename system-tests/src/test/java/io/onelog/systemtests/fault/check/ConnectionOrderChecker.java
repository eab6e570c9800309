package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History.Entry;
import java.util.HashMap;
import java.util.Map;

/** Checks the device that closes each connection before it opens the next. */
final class ConnectionOrderChecker {
  private static final int SESSION_TAKEN_OVER = 0x8E;

  private final Violations violations;
  private final Map<String, Integer> maxRanksByReader = new HashMap<>();

  ConnectionOrderChecker(Violations violations) {
    this.violations = violations;
  }

  void checkEntry(Entry entry) {
    switch (entry.event()) {
      case Event.RankRead(String reader, int rank) -> {
        int maxRank = maxRanksByReader.merge(reader, rank, Math::max);
        violations.require(
            rank == maxRank,
            Rule.P2_LOG_KEEPS_CONNECTION_ORDER,
            entry,
            "it follows rank=%d",
            maxRank);
      }
      case Event.ProbeConnectionFailed failed ->
          violations.require(
              failed.reasonCode() != SESSION_TAKEN_OVER,
              Rule.P6_CLOSED_CONNECTION_DISPLACES_NOBODY,
              entry,
              "every earlier connection was closed");
      default -> {}
    }
  }
}
