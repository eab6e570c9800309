package io.onelog.session.server.shard.delivery;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.DeliveryFailure;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Ends the deliveries of connections. After a failover, a gateway's position shows which entries
 * are complete, so the gateway also keeps each {@link DeliveryFailure} until it is committed.
 */
final class DeliveryCompleter {
  private final OperationLog log;
  private final OutcomeRecorder outcomes;
  private final Consumer<Session> onEntryCompleted;

  DeliveryCompleter(
      OperationLog log, OutcomeRecorder outcomes, Consumer<Session> onEntryCompleted) {
    this.log = log;
    this.outcomes = outcomes;
    this.onEntryCompleted = onEntryCompleted;
  }

  /** Takes a gateway's report, which precedes the end of that delivery. */
  void addFailure(Receiver receiver, DeliveryFailure failure) {
    InboxEntry entry = receiver.session.getInbox().getEntry(failure.sequence());
    if (entry == null || entry.received()) {
      confirmFailure(receiver, failure.sequence());
      return;
    }
    if (receiver.failures == null) {
      receiver.failures = new Long2ObjectHashMap<>();
    }
    receiver.failures.put(failure.sequence(), failure);
  }

  /** Removes {@code entry}, whose exchange the gateway has finished. */
  void completeExchange(Receiver receiver, long sequence, InboxEntry entry) {
    DeliveryFailure failure = removeFailure(receiver, sequence);
    if (failure == null) {
      outcomes.completeEntry(
          receiver.session,
          sequence,
          entry.options().qos() == 0 ? DeliveryResult.QOS_0 : DeliveryResult.ACKNOWLEDGED,
          0);
    } else {
      outcomes.completeEntry(receiver.session, sequence, failure.result(), failure.reasonCode());
      confirmFailure(receiver, sequence);
    }
    onEntryCompleted.accept(receiver.session);
  }

  /** Logs that the gateway asks for the PUBREL of the entry at {@code sequence}. */
  void releaseExchange(Receiver receiver, long sequence) {
    DeliveryFailure failure = removeFailure(receiver, sequence);
    outcomes.releaseEntry(
        receiver.session,
        sequence,
        failure == null ? DeliveryResult.ACKNOWLEDGED : failure.result());
    if (failure != null) {
      confirmFailure(receiver, sequence);
    }
  }

  /** See {@link OutcomeRecorder#dropEntry}. */
  void dropEntry(Receiver receiver, long sequence, DeliveryResult result) {
    InboxEntry entry = requireNonNull(receiver.session.getInbox().getEntry(sequence));
    outcomes.dropEntry(receiver.session, sequence, result);
    if (outcomes.isReported(entry.source(), entry.offset())) {
      receiver
          .getChannel()
          .sendEvent(
              new SessionEvent.KeepFailure(
                  receiver.getConnectionId(), new DeliveryFailure(sequence, result, 0)));
      confirmFailure(receiver, sequence);
    }
    onEntryCompleted.accept(receiver.session);
  }

  private static @Nullable DeliveryFailure removeFailure(Receiver receiver, long sequence) {
    Long2ObjectHashMap<DeliveryFailure> failures = receiver.failures;
    DeliveryFailure failure = failures == null ? null : failures.remove(sequence);
    receiver.failures = failures == null || failures.isEmpty() ? null : failures;
    return failure;
  }

  private void confirmFailure(Receiver receiver, long sequence) {
    log.runAfterDeferredCommit(
        () ->
            receiver
                .getChannel()
                .sendEvent(new SessionEvent.ForgetFailure(receiver.getConnectionId(), sequence)));
  }

  /** The record of a lease has been routed in another shard. */
  void markUndecided(ShardId source, long offset) {
    outcomes.markUndecided(source, offset);
  }
}
