package io.onelog.session.server.shard.delivery;

import io.onelog.session.Subscription;
import io.onelog.session.server.state.Session;
import java.util.Collection;

/** Joins and leaves the groups of a session's shared subscriptions. */
public interface SharedSubscriptions {
  /**
   * Adds the shared ones of {@code subscriptions}, and runs {@code onJoined} once their groups
   * exist.
   */
  void joinGroups(Session session, Collection<Subscription> subscriptions, Runnable onJoined);

  void leaveGroup(Session session, String filter);
}
