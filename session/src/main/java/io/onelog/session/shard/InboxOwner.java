package io.onelog.session.shard;

import io.onelog.session.state.Session;

/**
 * The leader's in-memory side of an inbox that is being emptied: by a connection, or by a share
 * group.
 */
abstract class InboxOwner {
  final Session session;
  boolean readingBacklog;

  InboxOwner(Session session) {
    this.session = session;
  }

  /** Returns whether the inbox still needs refills. */
  abstract boolean isActive();
}
