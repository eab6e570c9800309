package io.onelog.session.server.shard.delivery;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.shard.SessionShardContext;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Keeps the {@link WithheldEntries} of a shard's connections, and checks them once a second. */
final class EntryWithholder {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final SessionShardContext context;

  private final Consumer<Receiver> inboxDispatcher;
  private final BudgetedJob checkJob;
  private Set<Receiver> receivers = new LinkedHashSet<>();
  private Iterator<Receiver> dueReceivers = Collections.emptyIterator();
  private long nextCheckNanos;

  EntryWithholder(SessionShardContext context, Consumer<Receiver> inboxDispatcher) {

    this.context = context;
    this.inboxDispatcher = inboxDispatcher;
    checkJob = new BudgetedJob(context.loop(), this::checkNextConnection);
  }

  /** Returns the first sequence from {@code fromSequence} on that is to be dispatched. */
  static long findDueSequence(Receiver receiver, long fromSequence) {
    Long sequence =
        receiver.withheld == null ? null : receiver.withheld.findRetrySequence(fromSequence);
    return sequence == null
        ? receiver
            .session
            .getInbox()
            .findNextSequence(Math.max(fromSequence, receiver.sendSequence))
        : sequence;
  }

  /** Ends the turn of {@code sequence}, which stays withheld only if this turn has withheld it. */
  static void advancePast(Receiver receiver, long sequence) {
    if (sequence >= receiver.sendSequence) {
      receiver.sendSequence = sequence + 1;
    } else if (findDueSequence(receiver, 0) == sequence) {
      requireNonNull(receiver.withheld).removeEntry(sequence);
      reportIfDropped(receiver, sequence);
    }
  }

  /** Lets the gateway forget the withheld {@code sequence}, if its entry no longer exists. */
  static void reportIfDropped(Receiver receiver, long sequence) {
    if (receiver.session.getInbox().getEntry(sequence) == null) {
      receiver
          .getChannel()
          .sendEvent(new SessionEvent.Withhold(receiver.getConnectionId(), sequence, false));
    }
  }

  /** Tells the gateway, which otherwise replays the entry as complete after a failover. */
  static void reportWithheld(Receiver receiver, long sequence) {
    receiver
        .getChannel()
        .sendEvent(new SessionEvent.Withhold(receiver.getConnectionId(), sequence, true));
  }

  void withholdEntry(Receiver receiver, long sequence, long expiryMs) {
    if (getEntries(receiver).addEntry(sequence, expiryMs)) {
      reportWithheld(receiver, sequence);
    }
  }

  /** Retries an entry that was withheld on the previous channel, or for a blocked source. */
  void restoreEntry(Receiver receiver, long sequence) {
    getEntries(receiver).retryEntry(sequence);
  }

  void onTick() {
    long nowNanos = context.loop().getMonotonicNanos();
    if (nowNanos >= nextCheckNanos && !receivers.isEmpty() && !dueReceivers.hasNext()) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      dueReceivers = receivers.iterator();
      receivers = new LinkedHashSet<>();
      checkJob.runSteps();
    }
  }

  private WithheldEntries getEntries(Receiver receiver) {
    if (receiver.withheld == null) {
      receiver.withheld = new WithheldEntries(context.access().getVersion());
    }

    receivers.add(receiver);
    return receiver.withheld;
  }

  private boolean checkNextConnection() {
    if (!dueReceivers.hasNext()) {
      dueReceivers = Collections.emptyIterator();
      return false;
    }
    Receiver receiver = dueReceivers.next();
    if (receiver.isActive() && receiver.withheld != null && !receiver.withheld.isEmpty()) {
      receivers.add(receiver);
      receiver.withheld.retryIfExpired(context.loop().getClock().getEarliestElapsedMillis());
      inboxDispatcher.accept(receiver);
    }
    return true;
  }
}
