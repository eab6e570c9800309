package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History.Entry;

/** Checks the retention hold and the rewinds of groups without members. */
record StoppedGroupChecker(Violations violations) {
  void checkEntry(Entry entry) {
    switch (entry.event()) {
      case Event.UnreadShardListed listed ->
          violations.require(
              listed.startOffset() == 0,
              Rule.P1_UNREAD_RECORD_IS_KEPT,
              entry,
              "expected startOffset=0");
      case Event.OffsetMoved moved ->
          violations.require(
              moved.fetchedOffset() == moved.offset(),
              Rule.P4_REWIND_IS_APPLIED,
              entry,
              "fetchedOffset differs from offset");
      default -> {}
    }
  }
}
