package io.onelog.session.state;

import io.onelog.stream.mapping.TopicFilter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The subscriptions of every session shard replica on a node, followers included, so that a new
 * leader routes at once. There is one hash table per {@link FilterShape}: a match costs one lookup
 * per shape in use, however many subscriptions there are, and a subscription costs one table slot.
 */
public final class SubscriptionIndex {
  /** Is told of each change after the index has made it. */
  public interface Listener {
    /** Reports that {@code subscription} was added ({@code delta} 1) or removed (-1). */
    void onSubscriptionCountChanged(ActiveSubscription subscription, int delta);
  }

  private final Map<FilterShape, Long2ObjectHashMap<ActiveSubscription>> tables =
      new LinkedHashMap<>();
  private Listener listener = (_, _) -> {};

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Adds the subscriptions whose filters match {@code topic} to {@code matches}. */
  public void collectMatches(String topic, List<ActiveSubscription> matches) {
    int levelCount = 1;
    for (int index = topic.indexOf('/'); index >= 0; index = topic.indexOf('/', index + 1)) {
      levelCount++;
    }
    for (Map.Entry<FilterShape, Long2ObjectHashMap<ActiveSubscription>> table : tables.entrySet()) {
      if (!table.getKey().acceptsLevelCount(levelCount)) {
        continue;
      }
      ActiveSubscription candidate = table.getValue().get(table.getKey().hashLiteralLevels(topic));
      for (; candidate != null; candidate = candidate.next) {
        if (TopicFilter.matches(candidate.getFilter(), topic)) {
          matches.add(candidate);
        }
      }
    }
  }

  /** Visits every subscription. */
  public void forEachSubscription(Consumer<ActiveSubscription> visitor) {
    for (Long2ObjectHashMap<ActiveSubscription> table : tables.values()) {
      for (ActiveSubscription first : table.values()) {
        for (ActiveSubscription current = first; current != null; current = current.next) {
          visitor.accept(current);
        }
      }
    }
  }

  void addSubscription(ActiveSubscription subscription) {
    FilterShape shape = FilterShape.of(subscription.getFilter());
    ActiveSubscription next =
        tables
            .computeIfAbsent(shape, _ -> new Long2ObjectHashMap<>())
            .put(shape.hashLiteralLevels(subscription.getFilter()), subscription);
    subscription.next = next;
    if (next != null) {
      next.previous = subscription;
    }
    listener.onSubscriptionCountChanged(subscription, 1);
  }

  void removeSubscription(ActiveSubscription subscription) {
    ActiveSubscription previous = subscription.previous;
    ActiveSubscription next = subscription.next;
    if (next != null) {
      next.previous = previous;
    }
    if (previous != null) {
      previous.next = next;
    } else {
      FilterShape shape = FilterShape.of(subscription.getFilter());
      Long2ObjectHashMap<ActiveSubscription> table = Objects.requireNonNull(tables.get(shape));
      long hash = shape.hashLiteralLevels(subscription.getFilter());
      if (next != null) {
        table.put(hash, next);
      } else {
        table.remove(hash);
      }
      if (table.isEmpty()) {
        tables.remove(shape);
      }
    }
    listener.onSubscriptionCountChanged(subscription, -1);
  }
}
