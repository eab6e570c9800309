package io.onelog.session.server.shard.outbox;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.HeldEvents;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The ranges among the {@link HeldEvents}. A range covers the commands that have no other outcome,
 * so it waits until its session has finished every delivery that it spans.
 */
final class DeferredRanges {
  private static final int MAX_CHECKS_PER_TICK = 64;

  private final SessionShardState state;
  private final HeldEvents held;
  private final OperationLog log;
  private final Outbox outbox;

  /** They are checked in rotation. */
  private final Queue<Long> sequences = new ArrayDeque<>();

  DeferredRanges(SessionShardState state, OperationLog log, Outbox outbox) {
    this.state = state;
    this.log = log;
    this.outbox = outbox;
    held = state.getEvents().getHeldEvents();
    held.listSequences().stream().filter(held::isRange).forEach(sequences::add);
  }

  void addSequence(long sequence) {
    sequences.add(sequence);
  }

  int getCount() {
    return sequences.size();
  }

  /** The shard must be writable. */
  void releaseFinishedRanges() {
    for (int count = Math.min(sequences.size(), MAX_CHECKS_PER_TICK); count > 0; count--) {
      long sequence = sequences.remove();
      OutboxEvent.RangeOutcome range = (OutboxEvent.RangeOutcome) held.readEvent(sequence);
      Session session = state.findSession(requireNonNull(range.clientId()));
      if (session != null && hasUnfinishedDelivery(session, range)) {
        sequences.add(sequence);
      } else {
        outbox.queueEvent(EventQueue.Id.DELIVERIES, range);
        log.appendOperation(new SessionOperation.ChangeEvents(new EventChange.Release(sequence)));
      }
    }
  }

  private static boolean hasUnfinishedDelivery(Session session, OutboxEvent.RangeOutcome range) {
    ShardId source = range.first().source();
    BacklogCursor cursor = session.findBacklogCursor(source);
    if ((cursor != null && cursor.offset() < range.endOffset())
        || FilterQueues.findFirstQueuedOffset(session, source) < range.endOffset()) {
      return true;
    }
    for (long sequence : session.getInbox().listSequences()) {
      InboxEntry entry = requireNonNull(session.getInbox().getEntry(sequence));
      if (!entry.received()
          && entry.source().equals(source)
          && entry.offset() >= range.first().offset()
          && entry.offset() < range.endOffset()) {
        return true;
      }
    }
    return false;
  }
}
