package io.onelog.session.server.state;

import io.onelog.session.SharedFilter;
import java.util.HashSet;
import java.util.Set;

/** Admits the new filters of one SUBSCRIBE within the limits of its session. */
public final class SubscriptionQuota {
  private static final int MAX_TOTAL_FILTER_LENGTH = 256 << 10;

  /** Each {@link FilterShape} in use costs a lookup for every message that the node routes. */
  private static final int MAX_SHAPE_COUNT = 64;

  private final int maxSubscriptionCount;
  private final Set<FilterShape> shapes = new HashSet<>();
  private int subscriptionCount;
  private long totalFilterLength;

  public SubscriptionQuota(Session session, ShareState shares, int maxSubscriptionCount) {
    this.maxSubscriptionCount = maxSubscriptionCount;
    session.getSubscriptions().forEach(subscription -> addFilter(subscription.getFilter()));
    shares.getMemberships(session).forEach(member -> addFilter(member.getSubscription().filter()));
  }

  /** Counts {@code filter}, which the session does not have yet, or returns false. */
  public boolean tryAddFilter(String filter) {
    if (subscriptionCount >= maxSubscriptionCount
        || totalFilterLength + filter.length() > MAX_TOTAL_FILTER_LENGTH
        || (shapes.size() >= MAX_SHAPE_COUNT && !shapes.contains(getShape(filter)))) {
      return false;
    }
    addFilter(filter);
    return true;
  }

  private void addFilter(String filter) {
    subscriptionCount++;
    totalFilterLength += filter.length();
    shapes.add(getShape(filter));
  }

  private static FilterShape getShape(String filter) {
    return FilterShape.of(SharedFilter.getTopicFilter(filter));
  }
}
