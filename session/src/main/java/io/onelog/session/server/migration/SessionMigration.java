package io.onelog.session.server.migration;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.replication.SlicedTask;
import io.onelog.session.server.state.ConnectionState;
import io.onelog.session.server.state.MigrationAccess;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardSnapshot;
import io.onelog.session.server.state.SessionShardState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Loads the snapshot and the entries of an earlier release into one {@link SessionShardState}. Its
 * offline sessions start their expiry intervals again, which every replica computes alike. The
 * first leader then logs the time that they are known to have used.
 */
public final class SessionMigration {
  private static final int ENTRY_VERSION = 2;
  private static final RecordCodec<SessionOperation> CODEC = RecordCodec.of(SessionOperation.class);
  private static final RecordCodec<RetiredOperation> RETIRED_CODEC =
      RecordCodec.of(RetiredOperation.class);
  private static final RecordCodec<SessionSnapshotV6.Header> HEADER_CODEC =
      RecordCodec.of(SessionSnapshotV6.Header.class);
  private static final RecordCodec<SessionSnapshotV6.Image> IMAGE_CODEC =
      RecordCodec.of(SessionSnapshotV6.Image.class);
  private static final Set<Integer> RETIRED_TYPE_IDS =
      Stream.of(RetiredOperation.class.getPermittedSubclasses())
          .map(RecordCodec::getTypeId)
          .collect(Collectors.toUnmodifiableSet());

  private final SessionShardState state;
  private final DeferredStarts deferredStarts;
  private final Map<Long, RetiredOperation.SuspendedWill> suspendedWillsBySessionId =
      new HashMap<>();
  private final Map<Long, Long> extensionSecondsByEpoch = new HashMap<>();
  private HeartbeatHistory heartbeats = HeartbeatHistory.EMPTY;

  public SessionMigration(SessionShardState state) {
    this.state = state;
    deferredStarts = new DeferredStarts(state);
  }

  public static boolean isEarlierSnapshot(ByteBuffer snapshot) {
    int version = snapshot.get(snapshot.position());
    return version >= SessionSnapshotV6.OLDEST_VERSION
        && version <= SessionSnapshotV6.LATEST_VERSION;
  }

  public static boolean isEarlierEntry(ByteBuffer operations) {
    return operations.get(operations.position()) == ENTRY_VERSION;
  }

  /** Returns a task that fills the empty state from {@code snapshot}. */
  public SlicedTask beginRestore(ByteBuffer snapshot) {
    WireReader reader = new WireReader(snapshot);
    reader.setFormatVersion(reader.readByte());
    SessionSnapshotV6.Header header = HEADER_CODEC.read(reader);
    heartbeats = Objects.requireNonNullElse(header.heartbeats(), HeartbeatHistory.EMPTY);
    return SessionShardSnapshot.beginRestore(reader, header.toCurrent(), this::readSession, state);
  }

  public void applyEntry(ByteBuffer operations) {
    WireReader reader = new WireReader(operations);
    reader.readByte();
    reader.setFormatVersion(SessionSnapshotV6.LATEST_VERSION);
    while (reader.hasRemaining()) {
      int position = reader.getBuffer().position();
      boolean isRetired = RETIRED_TYPE_IDS.contains(reader.readIntVarint());
      reader.getBuffer().position(position);
      if (isRetired) {
        applyRetired(RETIRED_CODEC.read(reader));
      } else {
        applyOperation(CODEC.read(reader));
      }
    }
  }

  /** Returns what the first leader logs after the last entry of the earlier release. */
  public List<SessionOperation> listFinalOperations() {
    List<SessionOperation> operations = new ArrayList<>();
    for (Session session : state.getSessions()) {
      if (session.getConnectionState() instanceof ConnectionState.Offline offline) {
        long offlineMs =
            heartbeats.sumAvailableMillis(offline.endedAtMs())
                - extensionSecondsByEpoch.getOrDefault(session.getConnectionEpoch(), 0L) * 1000;
        // The session still exists, so a time beyond its interval may include a step of the clocks.
        if (offlineMs > 0 && offlineMs < session.getExpirySeconds() * 1000) {
          operations.add(
              new SessionOperation.StartTimers(
                  session.getSessionId(),
                  SessionSnapshotV6.createOffline(offline.endedAtMs(), offlineMs)));
        }
      }
    }
    return operations;
  }

  private Session.Image readSession(WireReader reader) {
    SessionSnapshotV6.Image image = IMAGE_CODEC.read(reader);
    suspendedWillsBySessionId.compute(image.connect().sessionId(), (_, _) -> image.suspendedWill());
    if (image.expiryExtensionSeconds() > 0) {
      extensionSecondsByEpoch.put(
          image.connect().connectionEpoch(), image.expiryExtensionSeconds());
    }
    return image.toCurrent(deferredStarts);
  }

  private void applyOperation(SessionOperation operation) {
    switch (operation) {
      // A current snapshot between the suspension of a will and its restoration lacks that will.
      case SessionOperation.TriggerWill trigger
          when getSession(trigger.sessionId()).getWill() == null -> {}
      case SessionOperation.DropCursors drop when state.hasBacklogCursors(drop.streamId()) -> {
        // Release 0.1.0 logged no DropBacklog before it.
        for (Session session : state.listSessionsWithUnreadMessages()) {
          state.apply(new SessionOperation.DropBacklog(session.getSessionId(), drop.streamId()));
        }
        state.apply(drop);
      }
      case SessionOperation.StartRetainedScan start -> deferredStarts.startRetainedScan(start);
      case SessionOperation.Unsubscribe unsubscribe -> {
        deferredStarts.removeSubscription(unsubscribe.sessionId(), unsubscribe.filter());
        state.apply(unsubscribe);
      }
      default -> state.apply(operation);
    }
  }

  private void applyRetired(RetiredOperation operation) {
    switch (operation) {
      case RetiredOperation.Disconnect disconnect -> applyDisconnect(disconnect);
      case RetiredOperation.SetSuspendedWill set ->
          suspendedWillsBySessionId.compute(set.sessionId(), (_, _) -> set.will());
      case RetiredOperation.DeferStart defer -> deferredStarts.deferStart(defer);
      case RetiredOperation.ResolveStart resolve -> deferredStarts.resolveStart(resolve);
      case RetiredOperation.RestoreWill restore -> restoreWill(restore.sessionId());
      case RetiredOperation.ExtendExpiry extend ->
          extensionSecondsByEpoch.put(
              getSession(extend.sessionId()).getConnectionEpoch(), extend.extensionSeconds());
      case RetiredOperation.Heartbeat heartbeat -> heartbeats = heartbeats.withHeartbeat(heartbeat);
      case RetiredOperation.SuspendHeartbeats _ -> heartbeats = HeartbeatHistory.EMPTY;
      case RetiredOperation.SetSendLimit _,
          RetiredOperation.MarkSocket _,
          RetiredOperation.SaveReceipts _ -> {}
    }
  }

  private void applyDisconnect(RetiredOperation.Disconnect disconnect) {
    long sessionId = disconnect.sessionId();
    ConnectionState.Offline offline = SessionSnapshotV6.createOffline(disconnect.atMs(), 0);
    state.apply(new SessionOperation.SetExpiry(sessionId, disconnect.expirySeconds()));
    if (!disconnect.keepWill()) {
      state.apply(new SessionOperation.DiscardWill(sessionId));
    }
    state.apply(
        getSession(sessionId).isConnected()
            ? new SessionOperation.EndConnection(sessionId, offline, disconnect.startedSequence())
            : new SessionOperation.StartTimers(sessionId, offline));
  }

  private void restoreWill(long sessionId) {
    RetiredOperation.SuspendedWill suspended = suspendedWillsBySessionId.remove(sessionId);
    if (suspended != null && suspended.will() != null) {
      MigrationAccess.replaceWill(state, sessionId, suspended.will(), suspended.principal());
      state.apply(new SessionOperation.SetExpiry(sessionId, suspended.expirySeconds()));
    }
  }

  private Session getSession(long sessionId) {
    return Objects.requireNonNull(state.findSession(sessionId));
  }
}
