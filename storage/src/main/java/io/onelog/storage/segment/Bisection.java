package io.onelog.storage.segment;

import java.util.function.IntPredicate;

/** Binary search over a predicate. */
public final class Bisection {
  private Bisection() {}

  /**
   * Returns the first of {@code count} indexes from which {@code predicate} holds, or the count.
   */
  public static int findFirst(int count, IntPredicate predicate) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
