package io.onelog.storage.segment;

import java.util.function.IntPredicate;

/** Binary search over a predicate. */
public final class Bisection {
  private Bisection() {}

  /**
   * Returns the first of {@code count} indexes from which {@code predicate} holds, or the count.
   */
  public static int findFirst(int count, IntPredicate predicate) {
    return findFirstInRange(0, count, predicate);
  }

  private static int findFirstInRange(int start, int end, IntPredicate predicate) {
    int low = start;
    int high = end;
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

  /**
   * Like {@link #findFirst}, but tests only indexes near the result if that is near {@code count}.
   */
  public static int findFirstNearEnd(int count, IntPredicate predicate) {
    int distance = 1;
    while (distance < count && predicate.test(count - distance)) {
      distance *= 2;
    }
    return findFirstInRange(Math.max(0, count - distance), count - distance / 2, predicate);
  }
}
