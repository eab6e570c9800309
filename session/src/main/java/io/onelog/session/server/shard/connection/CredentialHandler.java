package io.onelog.session.server.shard.connection;

import static java.util.Objects.requireNonNull;

import io.onelog.session.CredentialChange;
import io.onelog.session.CredentialOutcome;
import io.onelog.session.EndReason;
import io.onelog.session.protocol.CredentialRequest;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Credential;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.util.function.Consumer;

/**
 * Applies an operator's changes to passwords and revocations. A connection ends earlier in the log
 * than its device is revoked, so no prefix of the log has a revoked device that is connected or has
 * a will.
 */
public final class CredentialHandler {
  private final SessionShardContext context;
  private final SessionShardState state;
  private final MemoryAdmission memory;
  private final OperationLog log;
  private final SessionLifecycle lifecycle;
  private final ConnectHandler connects;

  /** The number of requests that this leader has applied. */
  private long version;

  public CredentialHandler(
      SessionShardContext context,
      SessionShardState state,
      MemoryAdmission memory,
      OperationLog log,
      SessionLifecycle lifecycle,
      ConnectHandler connects) {
    this.context = context;
    this.state = state;
    this.memory = memory;
    this.log = log;
    this.lifecycle = lifecycle;
    this.connects = connects;
  }

  public void handleRequest(
      CredentialRequest request, Consumer<CredentialRequest.Reply> replySender) {
    if (request.version() != version) {
      replySender.accept(
          new CredentialRequest.Reply(request.requestId(), request.shardIndex(), version, null));
      return;
    }
    version++;
    CredentialOutcome outcome = CredentialOutcome.NONE;
    for (CredentialChange change : request.changes()) {
      outcome = outcome.add(applyChange(change));
    }
    context.metrics().credentialChanges.increment(outcome.changedCount());
    CredentialRequest.Reply reply =
        new CredentialRequest.Reply(request.requestId(), request.shardIndex(), version, outcome);
    // "Unchanged" is true only if this replica still leads, which the commit of a write proves.
    log.appendOperation(new SessionOperation.Barrier());
    // A will that has been sent cannot be discarded, and must not follow the confirmation.
    lifecycle
        .getWills()
        .runAfterRunningWills(
            request.changes().stream()
                .filter(CredentialHandler::endsConnection)
                .map(CredentialChange::clientId)
                .iterator(),
            () -> log.runAfterCommit(() -> replySender.accept(reply)));
  }

  private static boolean endsConnection(CredentialChange change) {
    return change.kind() == CredentialChange.Kind.DELETE
        || change.kind() == CredentialChange.Kind.REVOKE;
  }

  private CredentialOutcome applyChange(CredentialChange change) {
    Credential stored = state.getCredentials().getCredential(change.clientId());
    Credential updated =
        switch (change.kind()) {
          case SET_PASSWORD -> setPassword(stored, requireNonNull(change.passwordDigest()));
          case REVOKE -> stored.withRevoked(true);
          case RESTORE -> stored.withRevoked(false);
          case DELETE -> stored.withoutPassword();
        };
    boolean isDelete = change.kind() == CredentialChange.Kind.DELETE;
    Session session = endsConnection(change) ? state.findSession(change.clientId()) : null;
    Credential empty = Credential.createEmpty(change.clientId());
    if (session == null
        && stored.equals(empty)
        && !updated.equals(empty)
        && !memory.admitCredential(updated.isRevoked())) {
      return CredentialOutcome.REFUSED;
    }
    boolean wasConnected = session != null && session.isConnected();
    if (session != null) {
      lifecycle.cancelWill(session);
      if (wasConnected) {
        connects.endConnection(session, EndReason.REVOKED);
      }
      if (isDelete) {
        lifecycle.deleteSession(session);
      }
    }
    if (endsConnection(change)) {
      lifecycle.getWills().discardDueWills(change.clientId());
    }
    boolean isModified = !updated.equals(stored);
    if (isModified) {
      log.appendOperation(updated.toOperation());
    }
    return new CredentialOutcome(
        isModified || (isDelete && session != null) ? 1 : 0,
        updated.isRevoked() ? 1 : 0,
        wasConnected ? 1 : 0);
  }

  private Credential setPassword(Credential stored, byte[] passwordDigest) {
    return stored.matchesPassword(passwordDigest)
        ? stored
        : stored.withPassword(passwordDigest, context.loop().getRandom().nextLong());
  }
}
