package io.onelog.session.server.shard.delivery;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.Attachment;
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

  private final Consumer<Attachment> inboxDispatcher;
  private final BudgetedJob checkJob;
  private Set<Attachment> attachments = new LinkedHashSet<>();
  private Iterator<Attachment> dueAttachments = Collections.emptyIterator();
  private long nextCheckNanos;

  EntryWithholder(SessionShardContext context, Consumer<Attachment> inboxDispatcher) {

    this.context = context;
    this.inboxDispatcher = inboxDispatcher;
    checkJob = new BudgetedJob(context.loop(), this::checkNextConnection);
  }

  /** Returns the first sequence from {@code fromSequence} on that is to be dispatched. */
  static long findDueSequence(Attachment attachment, long fromSequence) {
    Long sequence =
        attachment.withheld == null ? null : attachment.withheld.findRetrySequence(fromSequence);
    return sequence == null
        ? attachment
            .session
            .getInbox()
            .findNextSequence(Math.max(fromSequence, attachment.sendSequence))
        : sequence;
  }

  /** Ends the turn of {@code sequence}, which stays withheld only if this turn has withheld it. */
  static void advancePast(Attachment attachment, long sequence) {
    if (sequence >= attachment.sendSequence) {
      attachment.sendSequence = sequence + 1;
    } else if (findDueSequence(attachment, 0) == sequence) {
      requireNonNull(attachment.withheld).removeEntry(sequence);
      reportIfDropped(attachment, sequence);
    }
  }

  /** Lets the gateway forget the withheld {@code sequence}, if its entry no longer exists. */
  static void reportIfDropped(Attachment attachment, long sequence) {
    if (attachment.session.getInbox().getEntry(sequence) == null) {
      attachment.channel.sendEvent(
          new SessionEvent.Withhold(attachment.connectionId, sequence, false));
    }
  }

  /** Also tells the gateway, which otherwise replays the entry as complete after a failover. */
  void withholdEntry(Attachment attachment, long sequence, long expiryMs) {
    if (getEntries(attachment).addEntry(sequence, expiryMs)) {
      attachment.channel.sendEvent(
          new SessionEvent.Withhold(attachment.connectionId, sequence, true));
    }
  }

  /** Takes an entry that was withheld on the connection's previous channel. */
  void restoreEntry(Attachment attachment, long sequence) {
    getEntries(attachment).retryEntry(sequence);
  }

  void onTick() {
    long nowNanos = context.loop().getMonotonicNanos();
    if (nowNanos >= nextCheckNanos && !attachments.isEmpty() && !dueAttachments.hasNext()) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      dueAttachments = attachments.iterator();
      attachments = new LinkedHashSet<>();
      checkJob.runSteps();
    }
  }

  private WithheldEntries getEntries(Attachment attachment) {
    if (attachment.withheld == null) {
      attachment.withheld = new WithheldEntries(context.access().getVersion());
    }

    attachments.add(attachment);
    return attachment.withheld;
  }

  private boolean checkNextConnection() {
    if (!dueAttachments.hasNext()) {
      dueAttachments = Collections.emptyIterator();
      return false;
    }
    Attachment attachment = dueAttachments.next();
    if (attachment.isActive() && attachment.withheld != null && !attachment.withheld.isEmpty()) {
      attachments.add(attachment);
      attachment.withheld.retryIfExpired(context.loop().getClock().getEarliestMillis());
      inboxDispatcher.accept(attachment);
    }
    return true;
  }
}
