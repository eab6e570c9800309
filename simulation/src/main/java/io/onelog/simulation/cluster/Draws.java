package io.onelog.simulation.cluster;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. */
public final class Draws {
  private Draws() {}

  public static <T> T drawElement(RandomGenerator random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  public static int drawValue(RandomGenerator random, int... values) {
    return values[random.nextInt(values.length)];
  }

  public static boolean drawChance(RandomGenerator random, int percent) {
    return random.nextInt(100) < percent;
  }

  /**
   * Returns a duration below {@code max} whose every order of magnitude is about equally likely.
   */
  public static Duration drawDuration(RandomGenerator random, Duration min, Duration max) {
    long boundNanos = max.toNanos();
    int doublings = Long.SIZE - Long.numberOfLeadingZeros(boundNanos / min.toNanos());
    return Duration.ofNanos(random.nextLong(boundNanos >> random.nextInt(doublings)));
  }
}
