package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.replication.Replica;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.GatewayChannel;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Moves records from filter queues into the inboxes of connections, which take turns. A slice
 * starts when the previous one is committed, and skips the gateways that have yet to confirm
 * earlier deliveries. So a broadcast waits in its queue, and not in front of other devices'
 * commands.
 */
final class QueueReader {
  /** The records that one session shard takes per commit. */
  private static final int SLICE_RECORDS = 128;

  /** The records that a connection takes in one turn while others wait. */
  private static final int TURN_RECORDS = 32;

  private final SessionShardContext context;
  private final ReceiverTable receivers;
  private final Replica replica;
  private final OperationLog log;
  private final InboxPolicy policy;
  private final MessageCache cache;
  private final TakeoverOrder order;
  private final BooleanSupplier isOutboxCongested;
  private final Consumer<Receiver> onTaken;
  private final BudgetedJob job;

  /** The channels that may have a waiting connection and room for its records. */
  private final SequencedSet<GatewayChannel> readyChannels = new LinkedHashSet<>();

  private final SequencedSet<Receiver> deferredReaders = new LinkedHashSet<>();

  private int uncommittedCount;

  QueueReader(
      SessionShardContext context,
      ReceiverTable receivers,
      Replica replica,
      OperationLog log,
      InboxPolicy policy,
      MessageCache cache,
      TakeoverOrder order,
      BooleanSupplier isOutboxCongested,
      Consumer<Receiver> onTaken) {
    this.isOutboxCongested = isOutboxCongested;
    this.receivers = receivers;
    this.context = context;
    this.replica = replica;
    this.log = log;
    this.policy = policy;
    this.cache = cache;
    this.order = order;
    this.onTaken = onTaken;
    job = new BudgetedJob(context.loop(), this::serveNextConnection);
  }

  /**
   * Gives {@code receiver} a turn, if it has queued records and has sent those of its last turn.
   */
  void requestTurn(Receiver receiver) {
    if (canTakeRecords(receiver)) {
      addReader(receiver);
    }
  }

  private void addReader(Receiver receiver) {
    receiver.getChannel().addQueueReader(receiver.attachment);
    resumeChannel(receiver.getChannel());
  }

  /** Must be called when the gateway has confirmed deliveries, or the shard has become writable. */
  void resumeChannel(GatewayChannel channel) {
    if (!channel.getQueueReaders().isEmpty()) {
      readyChannels.add(channel);
      job.scheduleSteps();
    }
  }

  /** Gives some of the connections that waited for memory or for older records another turn. */
  void retryWaitingConnections() {
    policy.getMemoryAdmission().releaseReadRanges();
    if (!readyChannels.isEmpty()) {
      job.scheduleSteps();
    }
    for (int count = 0; count < SLICE_RECORDS && !deferredReaders.isEmpty(); count++) {
      addReader(deferredReaders.removeFirst());
    }
  }

  /**
   * Has a session without a connection take up to {@code maxCount} records, and returns whether it
   * did.
   */
  boolean takeOfflineRecords(Session session, int maxCount) {
    int dequeueCount =
        order.limitDequeueCount(session, Math.min(maxCount, policy.getFreeCount(session)));
    if (dequeueCount <= 0
        || order.isBlocked(session, FilterQueues.listQueuedSources(session).getFirst())
        || !policy.getMemoryAdmission().admitQueuedRanges(session)) {
      return false;
    }
    log.appendOperation(new SessionOperation.Dequeue(session.getSessionId(), dequeueCount));
    context.loop().getWorkBudget().charge(dequeueCount);
    return true;
  }

  private boolean canTakeRecords(Receiver receiver) {
    return FilterQueues.hasQueuedRecords(receiver.session)
        && receiver.isActive()
        && receiver.isEstablished()
        && receiver.sendSequence >= receiver.dequeuedSequence
        && policy.getFreeCount(receiver.session) > 0;
  }

  private boolean serveNextConnection() {
    if (readyChannels.isEmpty()
        || uncommittedCount >= SLICE_RECORDS
        || !replica.isWritable()
        || isOutboxCongested.getAsBoolean()) {
      return false;
    }
    GatewayChannel channel = readyChannels.removeFirst();
    if (channel.hasWindowForQueuedRecords() && !channel.getQueueReaders().isEmpty()) {
      Receiver receiver = receivers.getReceiver(channel.getQueueReaders().removeFirst());
      if (!channel.getQueueReaders().isEmpty()) {
        readyChannels.add(channel);
      }
      if (canTakeRecords(receiver)) {
        takeRecords(receiver, readyChannels.isEmpty() ? SLICE_RECORDS : TURN_RECORDS);
      } else if (!receiver.session.getBacklog().isEmpty()) {
        // The queued records that a cursor was waiting for may have expired.
        onTaken.accept(receiver);
      }
    }
    return true;
  }

  /** A dequeue cannot leave out the records that must wait, but skips those behind a cursor. */
  private void bypassBlockedSources(Receiver receiver, int dequeueCount) {
    if (receiver.withheld == null && dequeueCount > 1) {
      return;
    }
    Session session = receiver.session;
    List<ShardId> sources = FilterQueues.listQueuedSources(session);
    // After an outage, older records of the catch-all stream can be queued behind a new stream's.
    if (order.isBlocked(session, sources.getFirst())) {
      bypassQueues(session, sources.getFirst());
    }
    sources.stream()
        .filter(source -> policy.getPauser().hasPausedFilter(session, source))
        .forEach(source -> bypassQueues(session, source));
  }

  private void bypassQueues(Session session, ShardId source) {
    BacklogCursor cursor = session.findBacklogCursor(source);
    if (cursor == null || cursor.offset() > FilterQueues.findFirstQueuedOffset(session, source)) {
      log.appendOperation(new SessionOperation.BypassQueues(session.getSessionId(), source));
    }
  }

  private void takeRecords(Receiver receiver, int maxCount) {
    Session session = receiver.session;
    int dequeueCount =
        order.limitDequeueCount(session, Math.min(maxCount, policy.getFreeCount(session)));
    if (dequeueCount == 0 || !policy.getMemoryAdmission().admitQueuedRanges(session)) {
      context.loop().getWorkBudget().charge(TURN_RECORDS);
      deferredReaders.add(receiver);
      return;
    }
    bypassBlockedSources(receiver, dequeueCount);
    Inbox inbox = session.getInbox();
    long firstSequence = inbox.getEndSequence();
    log.appendOperation(new SessionOperation.Dequeue(session.getSessionId(), dequeueCount));
    receiver.dequeuedSequence = inbox.getEndSequence();
    for (long sequence = firstSequence; sequence < inbox.getEndSequence(); sequence++) {
      InboxEntry entry = Objects.requireNonNull(inbox.getEntry(sequence));
      SourceMessage message =
          context.logReader().getCache().findMessage(entry.source(), entry.offset());
      if (message != null) {
        cache.offerMessage(receiver, sequence, message);
      }
    }
    int count = Math.max(1, (int) (inbox.getEndSequence() - firstSequence));
    context.loop().getWorkBudget().charge((long) count + session.getSubscriptions().size());
    uncommittedCount += count;
    onTaken.accept(receiver);
    log.runAfterCommit(
        () -> {
          uncommittedCount -= count;
          job.scheduleSteps();
        });
  }
}
