package io.onelog.session.server.shard.delivery;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.metadata.ShardInfo;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.retention.HoldScan;
import io.onelog.session.server.state.EntryReservation;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.ShareState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps one stream shard from delaying a connection's messages of other shards. If a {@link
 * SourceWait} lasts and such messages exist, its source is <em>blocked</em>: the entries that must
 * follow its record are withheld until the wait ends. See journal/3803-blocked-sources.md.
 *
 * <p>A lease is never withheld, because a disconnect would then take it for sent, and might not
 * return it to its group.
 */
final class SourceBlocker {
  /** A shorter wait blocks no source. */
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** The waits that block a connection's sources, and the entries that are withheld for them. */
  record BlockedEntries(List<SourceWait> waits, Set<Long> sequences) {}

  private final SessionShardContext context;
  private final ShareState shares;
  private final EntryWithholder withholder;
  private final Consumer<Receiver> inboxDispatcher;
  private final BudgetedJob checkJob;
  private Set<Receiver> readingReceivers = new LinkedHashSet<>();
  private Iterator<Receiver> dueReceivers = Collections.emptyIterator();
  private long nextCheckNanos;

  SourceBlocker(
      SessionShardContext context,
      ShareState shares,
      EntryWithholder withholder,
      Consumer<Receiver> inboxDispatcher) {
    this.context = context;
    this.shares = shares;
    this.withholder = withholder;
    this.inboxDispatcher = inboxDispatcher;
    checkJob = new BudgetedJob(context.loop(), this::checkNextRead);
  }

  /** Starts the {@link Receiver#payloadRead} for the entry at {@code sequence}. */
  SourceWait startRead(Receiver receiver, ShardId source, long sequence) {
    SourceWait read = new SourceWait(source, sequence, context.loop().getCycleNanos());
    receiver.payloadRead = read;
    readingReceivers.add(receiver);
    return read;
  }

  /** Ends {@code read}, which may have come to block its source, and continues the deliveries. */
  void finishRead(Receiver receiver, SourceWait read) {
    if (read.equals(receiver.payloadRead)) {
      receiver.payloadRead = null;
    } else {
      endWait(receiver, read.sequence);
    }
    inboxDispatcher.accept(receiver);
  }

  /** Blocks the source of {@code reservation} if the connection is waiting for that entry. */
  void checkReservation(Receiver receiver, EntryReservation reservation) {
    if (EntryWithholder.findDueSequence(receiver, 0) == reservation.sequence()
        && !isBlocked(receiver, reservation.sequence(), reservation.source())
        && tryBlockSource(
            receiver, new SourceWait(reservation.source(), reservation.sequence(), 0))) {
      inboxDispatcher.accept(receiver);
    }
  }

  /** Ends any wait for the entry at {@code sequence}. A dispatch must follow. */
  void endWait(Receiver receiver, long sequence) {
    BlockedEntries blocked = receiver.blocked;
    if (blocked == null || !blocked.waits().removeIf(wait -> wait.sequence == sequence)) {
      return;
    }
    Inbox inbox = receiver.session.getInbox();
    chargeEntries(blocked.sequences().size());
    for (long each : List.copyOf(blocked.sequences())) {
      if (inbox.getEntry(each) == null
          || !isBlocked(receiver, each, requireNonNull(inbox.getEntry(each)).source())) {
        blocked.sequences().remove(each);
        withholder.restoreEntry(receiver, each);
      }
    }
    receiver.blocked = blocked.waits().isEmpty() ? null : blocked;
  }

  /** Returns whether the entry at {@code sequence}, of {@code source}, must be withheld. */
  boolean isBlocked(Receiver receiver, long sequence, ShardId source) {
    return receiver.blocked != null
        && receiver.blocked.waits().stream().anyMatch(wait -> mustFollow(source, wait.source))
        && !shares.isLeased(receiver.session, sequence);
  }

  /**
   * Requires {@link #isBlocked}. It returns false for a QoS 2 exchange that may have started: the
   * device may hold that packet id, so a later message could exceed its Receive Maximum. So it does
   * for {@code qos} 0: a disconnect reports each such entry that was passed as sent.
   */
  boolean tryWithholdEntry(Receiver receiver, long sequence, int qos) {
    if (qos == 0 || receiver.session.isStartedExchange(sequence)) {
      return false;
    }
    requireNonNull(receiver.blocked).sequences().add(sequence);
    EntryWithholder.reportWithheld(receiver, sequence);
    return true;
  }

  void onTick() {
    long nowNanos = context.loop().getMonotonicNanos();
    if (nowNanos >= nextCheckNanos && !readingReceivers.isEmpty() && !dueReceivers.hasNext()) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      dueReceivers = readingReceivers.iterator();
      readingReceivers = new LinkedHashSet<>();
      checkJob.runSteps();
    }
  }

  private boolean checkNextRead() {
    if (!dueReceivers.hasNext()) {
      dueReceivers = Collections.emptyIterator();
      return false;
    }
    Receiver receiver = dueReceivers.next();
    SourceWait read = receiver.payloadRead;
    if (read == null || !receiver.isActive()) {
      return true;
    }
    if (isStalled(read) && tryBlockSource(receiver, read)) {
      receiver.payloadRead = null;
      inboxDispatcher.accept(receiver);
    } else {
      readingReceivers.add(receiver);
    }
    return true;
  }

  /** A blocking read's result is discarded, so a read that is only slow must not count. */
  private boolean isStalled(SourceWait read) {
    return context.loop().getCycleNanos() - read.startNanos >= CHECK_INTERVAL_NANOS
        && (read.isUndecided
            || context.router().isUnavailable(read.source)
            || context.metadataView().getMetadata().getLeaderId(read.source) == ShardInfo.NO_NODE);
  }

  /** A leader of an earlier version would take a withheld reserved entry for a sent one. */
  private boolean tryBlockSource(Receiver receiver, SourceWait wait) {
    if (!context.versionGate().isActive(ClusterVersion.V6)
        || shares.isLeased(receiver.session, wait.sequence)
        || !hasIndependentMessages(receiver, wait.source)) {
      return false;
    }
    if (receiver.blocked == null) {
      receiver.blocked = new BlockedEntries(new ArrayList<>(1), new HashSet<>());
    }
    return receiver.blocked.waits().add(wait);
  }

  private boolean hasIndependentMessages(Receiver receiver, ShardId blockedSource) {
    Session session = receiver.session;
    Inbox inbox = session.getInbox();
    Set<ShardId> sources = new HashSet<>();
    chargeEntries(inbox.getEntryCount() + session.getBacklog().size());
    for (long sequence : inbox.listSequences()) {
      if (!receiver.hasSent(sequence)) {
        sources.add(requireNonNull(inbox.getEntry(sequence)).source());
      }
    }
    session.getBacklog().forEach(cursor -> sources.add(cursor.source()));
    sources.addAll(FilterQueues.listQueuedSources(session));
    return sources.stream().anyMatch(source -> !mustFollow(source, blockedSource));
  }

  /**
   * Returns whether {@code source} may have later messages of a topic in {@code earlierSource}: a
   * split moves keys within a stream, and a new stream takes topics from the catch-all stream.
   */
  private boolean mustFollow(ShardId source, ShardId earlierSource) {
    StreamInterest interest =
        context.router().getInterests().findInterest(earlierSource.streamId());
    if (interest != null && interest.isCatchAll()) {
      return source.streamId() >= earlierSource.streamId();
    }
    return source.streamId() == earlierSource.streamId()
        && (source.equals(earlierSource)
            || interest == null
            || !interest.getRouting().steps().isEmpty());
  }

  private void chargeEntries(int entryCount) {
    context.loop().getWorkBudget().charge(1L + entryCount / HoldScan.ENTRIES_PER_WORK_UNIT);
  }
}
