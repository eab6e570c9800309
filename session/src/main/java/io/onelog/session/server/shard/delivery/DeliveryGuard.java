package io.onelog.session.server.shard.delivery;

import io.onelog.session.server.shard.SessionAccess;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Membership;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import java.util.function.Consumer;

/**
 * Checks each inbox entry against the current access rules just before it is sent. That covers
 * stored subscriptions, retained messages and rules that change under an open connection.
 */
public final class DeliveryGuard {
  enum Verdict {
    SEND,
    DROP,
    /** The entry stays in the inbox until a rule allows it, and later entries overtake it. */
    WITHHOLD,
    /** The connection is about to be ended, and the entry stays for a later one. */
    KEEP
  }

  private final SessionShardContext context;
  private final SessionShardState state;
  private final Consumer<Session> connectionEvictor;

  public DeliveryGuard(
      SessionShardContext context, SessionShardState state, Consumer<Session> connectionEvictor) {
    this.context = context;
    this.state = state;
    this.connectionEvictor = connectionEvictor;
  }

  Verdict checkDelivery(Receiver receiver, long sequence, InboxEntry entry, String topic) {
    Session session = receiver.session;
    if (session.isAnonymous()) {
      return Verdict.SEND;
    }
    SessionAccess access = context.access();
    Membership holder = state.getShares().findLeaseHolder(session, sequence);
    boolean isHolderRefused =
        holder != null && !access.canSubscribe(session, holder.getSubscription().filter());
    if (!isHolderRefused && access.canReceive(session, entry.source().streamId(), topic)) {
      return Verdict.SEND;
    }
    // A changed password must lose no message, and a group's message belongs to the other members
    // too. A disconnect returns every lease but a QoS 2 exchange that may have started.
    boolean isStartedExchange =
        entry.options().qos() == 2 && sequence < session.getStartedSequence();
    if (access.hasStaleLogin(session) || (isHolderRefused && !isStartedExchange)) {
      scheduleEviction(receiver);
      return Verdict.KEEP;
    }
    return entry.options().qos() == 0 && access.isUpToDate() ? Verdict.DROP : Verdict.WITHHOLD;
  }

  /** The caller is iterating over the inbox, which a disconnect changes. */
  private void scheduleEviction(Receiver receiver) {
    receiver.writable = false;
    context
        .loop()
        .execute(
            () -> {
              if (receiver.isActive()) {
                connectionEvictor.accept(receiver.session);
              }
            });
  }
}
