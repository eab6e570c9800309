package io.onelog.session.server.shard.leader;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.ReaderState;
import io.onelog.replication.Replica;
import io.onelog.session.EndReason;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.ConnectHandler;
import io.onelog.session.server.shard.connection.SessionLifecycle;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionIds;
import io.onelog.session.server.state.SessionShardState;
import java.util.List;

/**
 * Deletes sessions while their shard cannot write. The controller commits such a deletion, after
 * which the session holds no record. Every leader logs it before it admits another connection, and
 * then removes the controller's record.
 */
final class DeferredDeletions {
  private final SessionShardContext context;
  private final CommandSubmitter controller;
  private final Replica replica;
  private final SessionShardState state;
  private final OperationLog log;
  private final SessionLifecycle lifecycle;
  private final ConnectHandler connects;
  private ReaderState readers = ReaderState.EMPTY;

  /** The elements of {@link ReaderState#deletedSessionIds} in {@link #readers} for this shard. */
  private List<Long> sessionIds = List.of();

  /** Whether the log has the deletions of all {@link #sessionIds}. */
  private boolean isLogged;

  private boolean isRemovalInFlight;

  DeferredDeletions(
      SessionShardContext context,
      CommandSubmitter controller,
      Replica replica,
      SessionShardState state,
      OperationLog log,
      SessionLifecycle lifecycle,
      ConnectHandler connects) {
    this.context = context;
    this.controller = controller;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.lifecycle = lifecycle;
    this.connects = connects;
  }

  boolean isSupported() {
    return context.versionGate().isActive(ClusterVersion.V3);
  }

  boolean isDeleted(Session session) {
    return getReaders().deletedSessionIds().contains(session.getSessionId());
  }

  /** Runs neither callback after a timeout, because the command may still be applied. */
  void deleteSession(Session session, Runnable onCommitted, Runnable onRefused) {
    controller.submit(
        new Command.AddDeletedSession(
            replica.getShardId(), replica.getLeaderEpoch(), session.getSessionId()),
        result -> {
          if (result.isOk()) {
            applyDeletions();
            onCommitted.run();
          } else if (result.status() != CommandResult.Status.TIMEOUT) {
            onRefused.run();
          }
        });
  }

  /**
   * Ends the connections of the deleted sessions, and logs the deletions if the shard can write.
   */
  void applyDeletions() {
    List<Long> deletedIds = getSessionIds();
    if (deletedIds.isEmpty() || log.isClosed()) {
      return;
    }
    boolean canWrite = replica.isWritable() || replica.isAvailableForRemovals();
    for (long sessionId : isLogged ? List.<Long>of() : deletedIds) {
      Session session = state.findSession(sessionId);
      if (session != null && session.isConnected()) {
        connects.endConnection(session, EndReason.ADMINISTRATIVE_ACTION);
      }
      if (session != null && canWrite) {
        lifecycle.deleteSession(session);
      }
    }
    isLogged |= canWrite;
    if (isLogged && !isRemovalInFlight) {
      isRemovalInFlight = true;
      log.runAfterCommit(
          () ->
              controller.submit(
                  new Command.RemoveDeletedSessions(deletedIds), _ -> isRemovalInFlight = false));
    }
  }

  @SuppressWarnings("ReferenceEquality") // An image keeps the instance until its content changes.
  private List<Long> getSessionIds() {
    if (readers != getReaders()) {
      readers = getReaders();
      isLogged = false;
      sessionIds =
          readers.deletedSessionIds().stream()
              .filter(sessionId -> SessionIds.getShardIndex(sessionId) == state.getShardIndex())
              .toList();
    }
    return sessionIds;
  }

  private ReaderState getReaders() {
    return context.metadataView().getMetadata().getReaders();
  }
}
