package io.onelog.session.server.shard.retention;

import io.onelog.session.server.state.Session;
import org.jspecify.annotations.Nullable;

/** The first record of one stream shard that one session or filter queue still needs. */
sealed interface Hold {
  long offset();

  /** An inbox entry, backlog cursor or, for a share group, lease of {@code session}. */
  record OfSession(long offset, Session session) implements Hold {}

  /**
   * The first record in the queue of {@code filter}, and a session that has yet to take it, if
   * known.
   */
  record OfQueue(long offset, String filter, @Nullable Session slowestReader) implements Hold {}
}
