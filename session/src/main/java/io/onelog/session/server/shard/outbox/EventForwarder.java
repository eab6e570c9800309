package io.onelog.session.server.shard.outbox;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.AlignedTimer;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.session.protocol.SessionFrameBatcher;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.protocol.EventBatch;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the committed events of one queue to its event stream, with several {@link EventBatch}es
 * in flight. After a refusal or a timeout it repeats the oldest, and the others once that is
 * confirmed. A new leader starts at the head of the queue, and the receiver skips what it has.
 */
final class EventForwarder {
  /** About 250 events, which take a work budget to encode. */
  private static final int MAX_BATCH_BYTES = 20 << 10;

  /**
   * Carries 2,600 events a second, the rate of a shard in {@code grid}, over round trips of 1 s.
   */
  private static final int MAX_BATCHES_IN_FLIGHT = 16;

  /** Bounds the memory of batches with large correlation data. One batch may exceed it. */
  private static final int MAX_BYTES_IN_FLIGHT = 1 << 20;

  private static final int NO_EPOCH = -1;
  private static final int WORK_UNITS_PER_EVENT = 3;
  private static final long RESEND_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** An event stream that has confirmed nothing for this long counts as unavailable. */
  private static final long STALL_TIMEOUT_NANOS = 2 * RESEND_TIMEOUT_NANOS;

  /** Forwarded events are removed with the next event, or else after this many ticks. */
  private static final int MAX_REMOVAL_DELAY_TICKS = 50;

  /**
   * Events are committed and forwarded at multiples of this time, so that those of all shards share
   * frames, entries and syncs.
   */
  private static final Duration FORWARD_PERIOD = Duration.ofMillis(40);

  /** {@code endIndex} follows its events in the queue, and any omitted ones of aborted commands. */
  private record SentBatch(
      ShardId target, List<EventBatch.EventRecord> records, long endIndex, long sizeBytes) {
    long getEndSequence() {
      return records.getLast().sequence() + 1;
    }
  }

  private final SessionShardContext context;
  private final EventServices services;
  private final OperationLog log;
  private final int sessionShardIndex;
  private final EventQueue.Id queueId;
  private final EventQueue queue;
  private final int streamId;

  /**
   * An event that needs a lookup waits for this one's earlier events, which its client may have.
   */
  private final @Nullable EventForwarder predecessor;

  private final BudgetedJob job;
  private final AlignedTimer commitTimer;

  /** Falls while the commands of a batch have too much correlation data for one lookup. */
  private int maxElementCount = Integer.MAX_VALUE;

  // Indexes in the queue.
  private long forwardedIndex;
  private long sentIndex;
  private long committedIndex;

  private final Deque<SentBatch> batchesInFlight = new ArrayDeque<>();
  private long bytesInFlight;
  private boolean isReading;

  /**
   * Whether only the oldest of the {@link #batchesInFlight} has been sent since the last resend.
   */
  private boolean isProbing;

  private int targetEpoch;
  private long resendNanos;
  private int removalDelayTicks;

  /** The time of the last confirmation, or of the last tick without a backlog. */
  private long progressNanos;

  EventForwarder(
      SessionShardContext context,
      EventServices services,
      SessionShardState state,
      OperationLog log,
      EventQueue.Id queueId,
      @Nullable EventForwarder predecessor) {
    this.context = context;
    this.services = services;
    this.log = log;
    this.queueId = queueId;
    this.predecessor = predecessor;
    streamId =
        queueId == EventQueue.Id.PRESENCE
            ? StreamKind.PRESENCE_EVENTS_ID
            : StreamKind.DELIVERY_EVENTS_ID;
    sessionShardIndex = state.getShardIndex();
    queue = state.getEvents().getQueue(queueId);
    forwardedIndex = queue.getStartIndex();
    sentIndex = forwardedIndex;
    committedIndex = forwardedIndex;
    progressNanos = context.loop().getMonotonicNanos();
    job = new BudgetedJob(context.loop(), this::startBatch);
    commitTimer = new AlignedTimer(context.loop(), FORWARD_PERIOD, this::requestCommit);
  }

  /** Must precede the first event of this leader. */
  void forwardInheritedEvents() {
    if (committedIndex < queue.getEndIndex()) {
      log.runAfterCommit(createCommitWaiter());
    }
  }

  /** Forwards the event that has just been buffered, once it is committed. */
  void forwardAfterCommit() {
    commitTimer.requestRun();
  }

  private void requestCommit() {

    if (!log.isClosed()) {
      log.runAfterBulkCommit(createCommitWaiter());
    }
  }

  /** Returns the action that forwards the events so far. */
  private Runnable createCommitWaiter() {
    long endIndex = queue.getEndIndex();
    return () -> {
      committedIndex = endIndex;
      job.scheduleSteps();
    };
  }

  long getBacklogCount() {
    return queue.getEndIndex() - forwardedIndex;
  }

  boolean isMakingProgress() {
    return context.loop().getMonotonicNanos() - progressNanos < STALL_TIMEOUT_NANOS;
  }

  void removeForwardedEvents() {
    removalDelayTicks = 0;
    if (forwardedIndex > queue.getStartIndex()) {
      log.bufferOperation(
          new SessionOperation.ChangeEvents(
              new EventChange.Remove(
                  queueId, Math.toIntExact(forwardedIndex - queue.getStartIndex()))));
    }
  }

  void handleReply(long endSequence) {
    if (endSequence == EventBatch.Reply.REFUSED) {
      resendNanos = context.loop().getMonotonicNanos();
    }
    int previousCount = batchesInFlight.size();
    while (!batchesInFlight.isEmpty()
        && batchesInFlight.getFirst().getEndSequence() <= endSequence) {
      SentBatch batch = batchesInFlight.removeFirst();
      bytesInFlight -= batch.sizeBytes();
      forwardedIndex = batchesInFlight.isEmpty() ? sentIndex : batch.endIndex();
      resendNanos = context.loop().getMonotonicNanos() + RESEND_TIMEOUT_NANOS;
      context.metrics().forwardedEvents.increment(batch.records().size());
    }
    if (batchesInFlight.size() < previousCount) {
      progressNanos = context.loop().getMonotonicNanos();
      finishProbing();
      scheduleNextBatch();
    }
  }

  private void finishProbing() {
    if (isProbing) {
      isProbing = false;
      // The oldest batch requires nothing, because an accepted loss may have removed confirmed
      // events.
      long requiredEndSequence = 0;
      for (SentBatch batch : batchesInFlight) {
        sendBatch(batch, requiredEndSequence);
        requiredEndSequence = batch.getEndSequence();
      }
    }
  }

  void scheduleNextBatch() {
    if (sentIndex < committedIndex) {
      job.scheduleSteps();
    }
  }

  void onTick(boolean isWritable) {
    if (getBacklogCount() == 0) {
      progressNanos = context.loop().getMonotonicNanos();
    }
    resendIfDue();
    scheduleNextBatch();
    if (isWritable
        && forwardedIndex > queue.getStartIndex()
        && ++removalDelayTicks >= MAX_REMOVAL_DELAY_TICKS) {
      removeForwardedEvents();
    }
  }

  private boolean startBatch() {
    StreamInfo stream = context.metadataView().getMetadata().getStream(streamId);
    if (log.isClosed()
        || isReading
        || !hasRoomForBatch()
        || sentIndex == committedIndex
        || stream == null) {
      return false;
    }
    ShardId target = new ShardId(streamId, sessionShardIndex % stream.getShardCount());
    long lookupLimit = predecessor == null ? Long.MAX_VALUE : predecessor.findUnconfirmedSequence();
    List<EventQueue.Element> elements =
        queue.readElements(sentIndex, committedIndex, MAX_BATCH_BYTES).stream()
            .limit(maxElementCount)
            .takeWhile(
                each ->
                    each.sequence() < lookupLimit
                        || !OutcomeQueueSelector.needsLookup(each.event()))
            .toList();
    if (elements.isEmpty()) {
      return false;
    }
    CommandLookup lookup = new CommandLookup(context, services.commands(), () -> !log.isClosed());
    lookup.keepCorrelationData();
    for (EventQueue.Element element : elements) {
      OutboxEvent.CommandReference command = EventEncoder.findCommand(element.event());
      if (command != null && command.details() == null) {
        lookup.addKey(new CommandCache.Key(command.source(), command.offset()));
      }
    }
    isReading = true;
    lookup.startReads(
        () -> {
          if (lookup.isComplete()) {
            maxElementCount = Math.clamp(2L * maxElementCount, 1, Integer.MAX_VALUE);
            sendEvents(target, elements, lookup);
          } else {
            maxElementCount = Math.max(1, elements.size() / 4);
            finishReading();
          }
        });
    return true;
  }

  /** Returns the sequence of the oldest event that is not confirmed, or {@link Long#MAX_VALUE}. */
  private long findUnconfirmedSequence() {
    return getBacklogCount() == 0
        ? Long.MAX_VALUE
        : queue.readElements(forwardedIndex, forwardedIndex + 1, 1).getFirst().sequence();
  }

  private boolean hasRoomForBatch() {
    return batchesInFlight.isEmpty()
        || (batchesInFlight.size() < MAX_BATCHES_IN_FLIGHT
            && bytesInFlight < MAX_BYTES_IN_FLIGHT
            && context.versionGate().isActive(ClusterVersion.V4));
  }

  /**
   * Large correlation data ends a batch early, and so does an event about a record of an open
   * transaction. The events about aborted records are dropped, as every leader would drop them.
   */
  private void sendEvents(ShardId target, List<EventQueue.Element> elements, CommandLookup lookup) {
    List<EventBatch.EventRecord> records = new ArrayList<>();
    long sizeBytes = 0;
    long endIndex = sentIndex;
    for (EventQueue.Element element : elements) {
      OutboxEvent event = element.event();
      OutboxEvent.CommandReference command = EventEncoder.findCommand(event);
      SourceMessage message =
          command == null || command.details() != null
              ? null
              : lookup.findCommand(new CommandCache.Key(command.source(), command.offset()));
      if (command != null && message != null && message.isUndecided()) {
        if (endIndex == sentIndex) {
          context
              .logReader()
              .getTransactions()
              .awaitOutcome(command.source(), message, () -> !log.isClosed(), this::finishReading);
          return;
        }
        break;
      }
      endIndex++;
      if (message == null || !message.isAborted()) {
        // A gap is true whether or not the deleted record was a command.
        OutboxEvent sent =
            message != null && message.hasUnknownOutcome()
                ? new OutboxEvent.Gap(event.timeMs(), event.timeMs(), 1)
                : event;
        byte[] body =
            services
                .encoder()
                .encodeBody(
                    queueId, sent, findDetails(command, message), !isInheritedCopy(command));
        records.add(new EventBatch.EventRecord(element.sequence(), event.timeMs(), body));
        sizeBytes += body.length;
      }
      if (sizeBytes >= SessionFrameBatcher.TARGET_FRAME_BYTES) {
        break;
      }
    }
    context.loop().getWorkBudget().charge((long) WORK_UNITS_PER_EVENT * records.size());
    sentIndex = endIndex;
    if (records.isEmpty()) {
      forwardedIndex = batchesInFlight.isEmpty() ? sentIndex : forwardedIndex;
    } else {
      addBatch(new SentBatch(target, records, endIndex, sizeBytes));
    }
    finishReading();
  }

  /** A split before cluster version 4 has stored no origin with the messages that it has moved. */
  private boolean isInheritedCopy(OutboxEvent.@Nullable CommandReference command) {
    if (command == null) {
      return false;
    }
    StreamInfo stream =
        context.metadataView().getMetadata().getStoredStream(command.source().streamId());
    return stream != null && stream.isInheritedOffset(command.source().index(), command.offset());
  }

  private void addBatch(SentBatch batch) {
    SentBatch previous = batchesInFlight.peekLast();
    batchesInFlight.addLast(batch);
    bytesInFlight += batch.sizeBytes();
    if (previous == null) {
      resendNanos = context.loop().getMonotonicNanos() + RESEND_TIMEOUT_NANOS;
      ShardInfo shard = findLedShard(batch.target());
      targetEpoch = shard == null ? NO_EPOCH : shard.leaderEpoch();
    }
    if (!isProbing) {
      sendBatch(batch, previous == null ? 0 : previous.getEndSequence());
    }
  }

  private void finishReading() {
    isReading = false;
    scheduleNextBatch();
  }

  private OutboxEvent.@Nullable CommandDetails findDetails(
      OutboxEvent.@Nullable CommandReference command, @Nullable SourceMessage message) {
    if (command == null) {
      return null;
    }
    return message == null
        ? command.details()
        : CommandCache.describeCommand(context, command.source(), message);
  }

  private void resendIfDue() {
    ShardInfo shard =
        batchesInFlight.isEmpty() ? null : findLedShard(batchesInFlight.getFirst().target());
    if (shard == null || !isResendDue(shard)) {
      return;
    }
    targetEpoch = shard.leaderEpoch();
    resendNanos = context.loop().getMonotonicNanos() + RESEND_TIMEOUT_NANOS;
    isProbing = true;
    sendBatch(batchesInFlight.getFirst(), 0);
  }

  private boolean isResendDue(ShardInfo shard) {
    return context.loop().getMonotonicNanos() - resendNanos >= 0
        || shard.leaderEpoch() != targetEpoch;
  }

  private @Nullable ShardInfo findLedShard(ShardId target) {
    ShardInfo shard = context.metadataView().getMetadata().getShard(target);
    return shard != null && shard.hasLeader() ? shard : null;
  }

  private void sendBatch(SentBatch batch, long requiredEndSequence) {
    ShardInfo shard = findLedShard(batch.target());
    if (shard != null) {
      Messenger messenger = services.messenger();
      messenger.send(
          messenger.getShardEndpoint(shard.leaderId(), batch.target()),
          new EventBatch(
              batch.target(),
              sessionShardIndex,
              batch.records(),
              requiredEndSequence,
              queueId == EventQueue.Id.LOOKUPS));
    }
  }
}
