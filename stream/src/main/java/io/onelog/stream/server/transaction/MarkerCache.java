package io.onelog.stream.server.transaction;

import java.util.ArrayDeque;

/** The results of the latest {@link MarkerSearch}es of one shard loop. */
public final class MarkerCache {
  /** About 3 MiB. */
  private static final int MAX_RANGE_COUNT = 32_768;

  private static final int MAX_RESULT_COUNT = 256;

  /** A replica that restores its state gets another {@code owner}, and so no earlier result. */
  private record Result(Object owner, FoundMarkers markers) {}

  private final ArrayDeque<Result> results = new ArrayDeque<>();
  private int rangeCount;

  void addMarkers(Object owner, FoundMarkers markers) {
    results.addFirst(new Result(owner, markers));
    rangeCount += markers.getRangeCount();
    while (rangeCount > MAX_RANGE_COUNT || results.size() > MAX_RESULT_COUNT) {
      rangeCount -= results.removeLast().markers().getRangeCount();
    }
  }

  BatchOutcome findOutcome(Object owner, long producerId, long offset) {
    for (Result result : results) {
      if (result.owner().equals(owner)) {
        BatchOutcome outcome = result.markers().findOutcome(producerId, offset);
        if (outcome != BatchOutcome.Plain.UNLISTED) {
          return outcome;
        }
      }
    }
    return BatchOutcome.Plain.UNLISTED;
  }
}
