package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import io.onelog.security.Principal;
import io.onelog.session.Will;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/** The changes that only the entries of earlier releases make, for {@code server.migration}. */
public final class MigrationAccess {
  private MigrationAccess() {}

  public static void replaceWill(
      SessionShardState state, long sessionId, Will will, Principal owner) {
    Session session = state.getSession(sessionId);
    session.replaceWill(will, owner);
    state.getStateIndex().updateSession(session);
  }

  /**
   * Passes copies of the start offsets and the scans of a cursor, which is created if necessary, to
   * {@code change}.
   */
  public static void changeCursor(
      SessionShardState state,
      long sessionId,
      ShardId source,
      BiConsumer<Map<String, Long>, SequencedMap<String, RetainedScan>> change) {
    Session session = state.getSession(sessionId);
    BacklogCursor cursor =
        Objects.requireNonNullElse(
            session.findBacklogCursor(source), BacklogCursor.of(source, state.getCursor(source)));
    Map<String, Long> startOffsets = new LinkedHashMap<>(cursor.startOffsets());
    SequencedMap<String, RetainedScan> scans = new LinkedHashMap<>(cursor.retainedScans());
    change.accept(startOffsets, scans);
    state.putBacklogCursor(
        session, new BacklogCursor(source, cursor.offset(), startOffsets, scans));
  }
}
