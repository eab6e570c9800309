package io.onelog.session.server.shard.leader;

import io.onelog.replication.Replica;
import io.onelog.session.EndReason;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.connection.Attachment;
import io.onelog.session.server.shard.connection.AttachmentTable;
import io.onelog.session.server.shard.connection.ConnectHandler;
import io.onelog.session.server.shard.connection.GatewayChannel;
import io.onelog.session.server.shard.connection.SessionLifecycle;
import io.onelog.session.server.shard.delivery.Dispatcher;
import io.onelog.session.server.shard.delivery.ReceiverTable;
import io.onelog.session.server.state.Credential;
import io.onelog.session.server.state.EntryReservation;
import io.onelog.session.server.state.EntryReservationTable;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionDescription;
import io.onelog.session.server.state.SessionShardState;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What an operator can ask of the leader of a session shard. */
public final class SessionAdministration {
  /** What to do with a session, besides describing it. */
  public enum Action {
    DESCRIBE,
    /** Ends the connection as a network failure would, so the will applies. */
    DISCONNECT,
    /** Also discards the session with its subscriptions and undelivered messages. */
    DELETE
  }

  /** What the shard stores about a client id's credential. */
  public enum CredentialState {
    NONE,
    PASSWORD,
    REVOKED
  }

  /** A client id's state before an action; {@code session} is null if it had none. */
  public record Report(@Nullable SessionDescription session, CredentialState credential) {}

  private final Replica replica;
  private final SessionShardState state;
  private final OperationLog log;
  private final AttachmentTable attachments;
  private final ReceiverTable receivers;
  private final Dispatcher dispatcher;
  private final SessionLifecycle lifecycle;
  private final ConnectHandler connects;
  private final DeferredDeletions deletions;

  SessionAdministration(
      Replica replica,
      SessionShardState state,
      OperationLog log,
      AttachmentTable attachments,
      ReceiverTable receivers,
      Dispatcher dispatcher,
      SessionLifecycle lifecycle,
      ConnectHandler connects,
      DeferredDeletions deletions) {
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.attachments = attachments;
    this.receivers = receivers;
    this.dispatcher = dispatcher;
    this.lifecycle = lifecycle;
    this.connects = connects;
    this.deletions = deletions;
  }

  /**
   * Applies {@code action} to the session of {@code clientId}. At most one callback runs; neither
   * does if leadership ends first, and the outcome is then unknown.
   *
   * @param pendingStartIndex the number of oldest inbox entries that the report does not list
   * @param onRefused runs if nothing was done, because the shard may have a newer leader or cannot
   *     commit
   */
  public void applyAction(
      String clientId,
      Action action,
      int pendingStartIndex,
      Consumer<Report> onCommitted,
      Runnable onRefused) {
    Session session = state.findSession(clientId);
    if (action != Action.DESCRIBE || session == null) {
      confirmAndApply(clientId, action, pendingStartIndex, _ -> Set.of(), onCommitted, onRefused);
      return;
    }
    // The client id may have another session by the end of the search.
    dispatcher.findExpiredEntries(
        session,
        streamPendingSequences(session)
            .skip(pendingStartIndex)
            .limit(SessionDescription.MAX_LISTED_DELIVERIES)
            .toArray(),
        expired ->
            confirmAndApply(
                clientId,
                action,
                pendingStartIndex,
                found -> found.equals(session) ? expired : Set.of(),
                onCommitted,
                onRefused));
  }

  private void confirmAndApply(
      String clientId,
      Action action,
      int pendingStartIndex,
      Function<Session, Set<Long>> expiredSequenceLookup,
      Consumer<Report> onCommitted,
      Runnable onRefused) {
    if (log.isClosed()) {
      onRefused.run();
      return;
    }
    replica.confirmLeadership(
        isConfirmed -> {
          boolean isDeferred = action != Action.DESCRIBE && !replica.isAvailableForRemovals();
          if (!isConfirmed
              || (isDeferred && (action != Action.DELETE || !deletions.isSupported()))) {
            onRefused.run();
            return;
          }
          Session session = state.findSession(clientId);
          if (session == null || session.isShareGroup() || deletions.isDeleted(session)) {
            Report report = new Report(null, getCredentialState(clientId));
            log.runAfterCommit(() -> onCommitted.accept(report));
            return;
          }
          Report report =
              new Report(
                  describeSession(session, pendingStartIndex, expiredSequenceLookup.apply(session)),
                  getCredentialState(clientId));
          if (isDeferred) {
            deletions.deleteSession(session, () -> onCommitted.accept(report), onRefused);
          } else {
            applyToSession(session, action);
            log.runAfterCommit(() -> onCommitted.accept(report));
          }
        });
  }

  /** Returns whether a will that older users or rules allowed may still be stored. */
  public boolean hasDueWillsUnderOlderAccess() {
    return lifecycle.getWills().hasDueWillsUnderOlderAccess();
  }

  private CredentialState getCredentialState(String clientId) {
    Credential credential = state.getCredentials().getCredential(clientId);
    if (credential.isRevoked()) {
      return CredentialState.REVOKED;
    }
    return credential.hasPassword() ? CredentialState.PASSWORD : CredentialState.NONE;
  }

  private SessionDescription describeSession(
      Session session, int pendingStartIndex, Set<Long> expiredSequences) {
    GatewayChannel channel = attachments.findOpenChannel(session);
    return SessionDescription.describeSession(
        session,
        channel == null ? null : channel.getGateway(),
        streamPendingSequences(session).toArray(),
        sequence -> hasSent(session, sequence),
        pendingStartIndex,
        expiredSequences);
  }

  /** Omits each reserved entry whose record may be uncommitted. */
  private LongStream streamPendingSequences(Session session) {
    EntryReservationTable reservations = state.getEntryReservations();
    Set<Long> unconfirmedSequences =
        reservations.getReservations().stream()
            .filter(each -> each.sessionId() == session.getSessionId())
            .map(EntryReservation::sequence)
            .filter(sequence -> !hasSent(session, sequence))
            .collect(Collectors.toSet());
    return LongStream.of(session.getInbox().listSequences())
        .filter(sequence -> !unconfirmedSequences.contains(sequence));
  }

  private boolean hasSent(Session session, long sequence) {
    Attachment attachment = attachments.findActiveAttachment(session);
    return attachment != null && receivers.getReceiver(attachment).hasSent(sequence);
  }

  private void applyToSession(Session session, Action action) {
    if (action != Action.DESCRIBE && session.isConnected()) {
      connects.endConnection(session, EndReason.ADMINISTRATIVE_ACTION);
    }
    if (action == Action.DELETE) {
      lifecycle.deleteSession(session);
    }
  }
}
