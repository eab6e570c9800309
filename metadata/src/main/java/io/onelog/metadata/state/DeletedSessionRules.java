package io.onelog.metadata.state;

import io.onelog.metadata.Command;
import io.onelog.metadata.ReaderState;
import java.util.Set;
import java.util.TreeSet;

/** Changes of {@link ReaderState#deletedSessionIds}. */
public final class DeletedSessionRules {
  /** Bounds the image, and the growth of a voter's state on a full disk. */
  static final int MAX_SESSION_COUNT = 100_000;

  private DeletedSessionRules() {}

  public static ReaderState addSession(ReaderState readers, Command.AddDeletedSession command) {
    Set<Long> sessionIds = new TreeSet<>(readers.deletedSessionIds());
    sessionIds.add(command.sessionId());
    return readers.withDeletedSessionIds(sessionIds);
  }

  public static ReaderState removeSessions(
      ReaderState readers, Command.RemoveDeletedSessions command) {
    Set<Long> sessionIds = new TreeSet<>(readers.deletedSessionIds());
    command.sessionIds().forEach(sessionIds::remove);
    return readers.withDeletedSessionIds(sessionIds);
  }
}
