package io.onelog.session.state;

import io.onelog.session.Subscription;
import org.jspecify.annotations.Nullable;

/** A session's subscription, which is also its own node in the {@link SubscriptionIndex}. */
public final class ActiveSubscription {
  private final Session session;
  private Subscription options;

  /** The neighbors among the subscriptions whose filters have the same hash. */
  @Nullable ActiveSubscription previous;

  @Nullable ActiveSubscription next;

  ActiveSubscription(Session session, Subscription options) {
    this.session = session;
    this.options = options;
  }

  public Session getSession() {
    return session;
  }

  public String getFilter() {
    return options.filter();
  }

  public Subscription getOptions() {
    return options;
  }

  void setOptions(Subscription options) {
    this.options = options;
  }
}
