package io.onelog.kafka.fetch;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first committed record with the greatest timestamp, by bisection over the time index.
 * The upper bound doubles its distance until a search fails, so a log whose timestamps span 2^n ms
 * takes at most 2n searches.
 */
final class MaxTimestampSearch {
  private final Finder finder;
  private final Consumer<TimestampSearch.Result> callback;
  private TimestampSearch.@Nullable Found best;
  private long stepMillis = 1;

  /** No record had this timestamp or a greater one. */
  private long upperBoundMillis = Long.MAX_VALUE;

  /** Runs one {@link TimestampSearch}. */
  interface Finder {
    void findRecord(long timestampMillis, Consumer<TimestampSearch.Result> callback);
  }

  MaxTimestampSearch(Finder finder, Consumer<TimestampSearch.Result> callback) {
    this.finder = finder;
    this.callback = callback;
  }

  void start() {
    searchFrom(0);
  }

  private void searchFrom(long timestampMillis) {
    finder.findRecord(timestampMillis, result -> handleResult(timestampMillis, result));
  }

  private void handleResult(long searchedMillis, TimestampSearch.Result result) {
    if (result instanceof TimestampSearch.Found found) {
      best = found;
    } else {
      upperBoundMillis = searchedMillis;
    }
    if (best == null || result instanceof TimestampSearch.Unavailable) {
      callback.accept(result);
    } else if (upperBoundMillis - best.timestampMillis() <= 1) {
      callback.accept(best);
    } else {
      long distanceMillis = Math.min(stepMillis, (upperBoundMillis - best.timestampMillis()) / 2);
      stepMillis = 2 * distanceMillis;
      searchFrom(best.timestampMillis() + distanceMillis);
    }
  }
}
