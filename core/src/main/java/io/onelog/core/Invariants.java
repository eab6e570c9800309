package io.onelog.core;

import org.jspecify.annotations.Nullable;

/**
 * Checks of conditions that only a bug can break. A failure escapes to the event loop and stops the
 * node, because a state machine with a broken invariant must not acknowledge anything.
 *
 * <p>Templates use {@link String#format} syntax. The {@code long} overloads avoid boxing on the hot
 * path.
 */
@SuppressWarnings("AnnotateFormatMethod") // The overloads are not variadic.
public final class Invariants {
  private Invariants() {}

  public static void checkInvariant(boolean condition, String template, long first) {
    if (!condition) {
      throw new IllegalStateException(template.formatted(first));
    }
  }

  public static void checkInvariant(boolean condition, String template, long first, long second) {
    if (!condition) {
      throw new IllegalStateException(template.formatted(first, second));
    }
  }

  public static void checkInvariant(
      boolean condition, String template, long first, long second, Object third) {
    if (!condition) {
      throw new IllegalStateException(template.formatted(first, second, third));
    }
  }

  public static void checkInvariant(
      boolean condition, String template, @Nullable Object... values) {
    if (!condition) {
      throw new IllegalStateException(template.formatted(values));
    }
  }
}
