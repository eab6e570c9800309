package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The sessions that are open in one shard, by session id. */
final class SessionFenceTable {
  /** Few sessions publish fast enough that a new set of packet ids for each burst would matter. */
  private static final int MAX_SESSIONS_WITH_IDLE_SETS = 1024;

  private final Long2ObjectHashMap<SessionFence> sessions = new Long2ObjectHashMap<>();
  private long packetIdBytes;

  /** While a snapshot is encoded, the sessions that have changed since, as they were before. */
  private @Nullable Long2ObjectHashMap<SessionFence> sessionsAtSnapshot;

  @Nullable SessionFence findSession(long sessionId) {
    return sessions.get(sessionId);
  }

  /** Returns the sum of {@link SessionFence#getPacketIdBytes}. */
  long getPacketIdBytes() {
    return packetIdBytes;
  }

  /** The session must be open. */
  boolean isPacketIdHeld(long sessionId, int packetId) {
    return getSession(sessionId).isPacketIdHeld(packetId);
  }

  /** Opens the session if necessary. */
  void raiseEpoch(long sessionId, long connectionEpoch) {
    saveForSnapshot(sessionId);
    sessions.computeIfAbsent(sessionId, (long _) -> new SessionFence()).raiseEpoch(connectionEpoch);
  }

  void removeSession(long sessionId) {
    saveForSnapshot(sessionId);
    SessionFence removed = sessions.remove(sessionId);
    packetIdBytes -= removed == null ? 0 : removed.getPacketIdBytes();
  }

  void addPacketId(long sessionId, int packetId) {
    saveForSnapshot(sessionId);
    SessionFence session = getSession(sessionId);
    packetIdBytes -= session.getPacketIdBytes();
    session.holdPacketId(packetId);
    packetIdBytes += session.getPacketIdBytes();
  }

  void removePacketId(long sessionId, int packetId) {
    saveForSnapshot(sessionId);
    SessionFence session = getSession(sessionId);
    packetIdBytes -= session.getPacketIdBytes();
    session.releasePacketId(packetId);
    session.trimPacketIds(sessions.size() <= MAX_SESSIONS_WITH_IDLE_SETS);
    packetIdBytes += session.getPacketIdBytes();
  }

  /**
   * Adds the changes that rebuild the present sessions to {@code snapshot}.
   *
   * @param isSliced whether sessions may change before the snapshot ends; one such snapshot at a
   *     time
   */
  void addToSnapshot(SnapshotEncoder snapshot, boolean isSliced, WireWriter log) {
    Long2ObjectHashMap<SessionFence> changedSessions = new Long2ObjectHashMap<>();
    long[] sessionIds = SnapshotEncoder.copyKeys(sessions);
    snapshot.addTableEntries(
        sessionIds,
        index -> {
          long sessionId = sessionIds[index];
          SessionFence saved = changedSessions.get(sessionId);
          SessionFence session = saved == null ? getSession(sessionId) : saved;
          StateChanges.writeSessionEpoch(sessionId, session.getConnectionEpoch(), log);
          for (int packetId : session.getSortedPacketIds()) {
            StateChanges.writeHeldPacketId(sessionId, packetId, log);
          }
        });
    if (isSliced) {
      sessionsAtSnapshot = changedSessions;
      snapshot.addItem(() -> sessionsAtSnapshot = null);
    }
  }

  /** Must precede every change of the session. */
  private void saveForSnapshot(long sessionId) {
    if (sessionsAtSnapshot != null
        && sessions.containsKey(sessionId)
        && !sessionsAtSnapshot.containsKey(sessionId)) {
      sessionsAtSnapshot.put(sessionId, getSession(sessionId).createCopy());
    }
  }

  private SessionFence getSession(long sessionId) {
    SessionFence session = sessions.get(sessionId);
    if (session == null) {
      throw new IllegalStateException("sessionId=" + sessionId + " is not open in the shard");
    }
    return session;
  }
}
