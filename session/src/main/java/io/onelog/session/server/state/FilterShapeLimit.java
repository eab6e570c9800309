package io.onelog.session.server.state;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Object2IntCounterMap;

/**
 * Bounds the hash lookups that one record costs in the {@link SubscriptionIndex}. Filters of up to
 * 8 levels have about a thousand shapes in all, so only the shapes of deeper wildcard filters are
 * limited.
 */
public final class FilterShapeLimit {
  private static final int MAX_UNLIMITED_LEVELS = 8;
  private static final int MAX_SHAPES_PER_SESSION = 16;
  private static final int MAX_SHAPES_PER_NODE = 1024;

  private final Object2IntCounterMap<FilterShape> filterCounts = new Object2IntCounterMap<>(0);

  /**
   * Adds {@code delta} to the number of the loop's subscriptions, pending or not, to {@code
   * filter}.
   */
  public void countFilter(String filter, int delta) {
    FilterShape shape = FilterShape.of(filter);
    if (isLimited(shape)) {
      filterCounts.addAndGet(shape, delta);
    }
  }

  /**
   * Returns a check for the filters of one SUBSCRIBE of {@code session}. It counts those that it
   * admits.
   */
  public Predicate<String> createAdmission(Session session) {
    Set<FilterShape> sessionShapes = new HashSet<>();
    return filter -> {
      FilterShape shape = FilterShape.of(filter);
      if (!isLimited(shape) || filterCounts.containsKey(shape)) {
        return true;
      }
      if (filterCounts.size() >= MAX_SHAPES_PER_NODE) {
        return false;
      }
      if (sessionShapes.isEmpty()) {
        session.getSubscriptions().stream()
            .map(existing -> FilterShape.of(existing.getFilter()))
            .filter(FilterShapeLimit::isLimited)
            .forEach(sessionShapes::add);
      }
      return sessionShapes.contains(shape)
          || (sessionShapes.size() < MAX_SHAPES_PER_SESSION && sessionShapes.add(shape));
    };
  }

  private static boolean isLimited(FilterShape shape) {
    return shape.levelCount() > MAX_UNLIMITED_LEVELS
        && (shape.multiLevelWildcard() || !shape.singleLevelWildcards().isEmpty());
  }
}
