package io.onelog.session.server.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;

/**
 * The positions of a filter's wildcards. Filters of one shape differ only in their literal levels,
 * so one hash of a topic's levels at those positions finds every filter of the shape that matches.
 *
 * @param levelCount the number of levels, not counting a final {@code #}
 * @param singleLevelWildcards the indexes of the {@code +} levels; not modified
 * @param multiLevelWildcard whether the filter ends with {@code #}
 */
record FilterShape(int levelCount, BitSet singleLevelWildcards, boolean multiLevelWildcard) {
  /** A total order in which shapes with fewer levels come first. */
  static final Comparator<FilterShape> BY_LEVEL_COUNT =
      Comparator.comparingInt(FilterShape::levelCount)
          .thenComparing(FilterShape::multiLevelWildcard)
          .thenComparing(shape -> shape.singleLevelWildcards().toLongArray(), Arrays::compare);

  private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  static FilterShape of(String filter) {
    BitSet wildcards = new BitSet();
    int lastLevel = 0;
    for (int index = 0; index < filter.length(); index++) {
      char character = filter.charAt(index);
      if (character == '/') {
        lastLevel++;
      } else if (character == '+') {
        wildcards.set(lastLevel);
      }
    }
    boolean multiLevel = filter.endsWith("#");
    return new FilterShape(multiLevel ? lastLevel : lastLevel + 1, wildcards, multiLevel);
  }

  /** Returns whether a topic with {@code topicLevelCount} levels can match this shape. */
  boolean acceptsLevelCount(int topicLevelCount) {
    return multiLevelWildcard ? topicLevelCount >= levelCount : topicLevelCount == levelCount;
  }

  /** Hashes the levels of a topic or filter that are literal in this shape. */
  long hashLiteralLevels(String levels) {
    long hash = 1;
    int level = 0;
    boolean literal = !singleLevelWildcards.get(0);
    for (int index = 0; index < levels.length() && level < levelCount; index++) {
      char character = levels.charAt(index);
      if (character == '/') {
        level++;
        literal = !singleLevelWildcards.get(level);
      } else if (literal) {
        hash = (Long.rotateLeft(hash, 23) + character + ((long) level << 16)) * HASH_MULTIPLIER;
      }
    }
    return hash;
  }
}
