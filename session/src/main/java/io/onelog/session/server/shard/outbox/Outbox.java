package io.onelog.session.server.shard.outbox;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.EventState;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.session.server.state.ReportedStream;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.protocol.EventBatch;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's access to the {@link EventQueue}s. An event is only buffered, so it shares its entry
 * with the operation that follows. A full queue counts further events in a gap, and never delays or
 * refuses the change that they report. See journal/2340-event-streams.md.
 */
public final class Outbox {
  /** Each accepted loss starts a new range of sequences. */
  private static final int SEQUENCE_BITS = 44;

  /** Every queue may have this size, so a forwarder that keeps up needs no look at the budget. */
  private static final long MIN_QUEUE_LIMIT_BYTES = 32 << 10;

  /** A gap ends below this part of the limit, so that it does not alternate with single events. */
  private static final int RESUME_PERCENT = 75;

  /** All events of one operation are in its entry, which must stay within the limit of a record. */
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  /** The outcomes' part of the memory. The held ones may take half of it. */
  private static final int DELIVERY_EIGHTHS = 4;

  /** The part of the outcomes' memory that may wait for an unreadable command. */
  private static final int LOOKUP_PERCENT = 67;

  /** Above this part of the limit, backlogs and broadcasts wait for the forwarder. */
  private static final int CONGESTION_PERCENT = 25;

  static final Set<DeliveryResult> SENT_RESULTS =
      EnumSet.of(
          DeliveryResult.ACKNOWLEDGED,
          DeliveryResult.QOS_0,
          DeliveryResult.REJECTED,
          DeliveryResult.PACKET_TOO_LARGE);

  private final SessionShardContext context;
  private final EventState events;
  private final OperationLog log;
  private final MemoryAdmission memory;
  private final long minSequence;
  private final EventForwarder presenceForwarder;
  private final EventForwarder deliveryForwarder;
  private final EventForwarder lookupForwarder;
  private final OutcomeQueueSelector selector;
  private final CommandCache commands;
  private final HeldEventResolver heldEventResolver;
  private final DeferredRanges deferredRanges;

  public Outbox(
      SessionShardContext context,
      EventServices services,
      SessionShardState state,
      OperationLog log,
      MemoryAdmission memory,
      int leaderEpoch) {
    this.context = context;
    this.log = log;
    this.memory = memory;
    events = state.getEvents();
    minSequence = (long) (leaderEpoch / ShardInfo.LOSS_EPOCH_STEP) << SEQUENCE_BITS;
    presenceForwarder =
        new EventForwarder(context, services, state, log, EventQueue.Id.PRESENCE, null);
    deliveryForwarder =
        new EventForwarder(context, services, state, log, EventQueue.Id.DELIVERIES, null);
    lookupForwarder =
        new EventForwarder(context, services, state, log, EventQueue.Id.LOOKUPS, deliveryForwarder);
    selector = new OutcomeQueueSelector(events.getQueue(EventQueue.Id.LOOKUPS));
    commands = services.commands();
    heldEventResolver = new HeldEventResolver(context, commands, events.getHeldEvents(), log, this);
    deferredRanges = new DeferredRanges(state, log, this);
  }

  /** Forwards what earlier leaders have left. */
  public void start() {
    presenceForwarder.forwardInheritedEvents();
    deliveryForwarder.forwardInheritedEvents();
    lookupForwarder.forwardInheritedEvents();
  }

  boolean hasPresenceStream() {
    return findPresenceStream() != null;
  }

  /** Returns whether the stream of presence events exists and is switched on. */
  boolean isPresenceEnabled() {
    StreamInfo stream = findPresenceStream();
    return stream != null && stream.areEventsEnabled();
  }

  private @Nullable StreamInfo findPresenceStream() {
    return context.metadataView().getMetadata().getStream(StreamKind.PRESENCE_EVENTS_ID);
  }

  public long getTimeMillis() {
    return context.loop().getClock().getTimeMillis();
  }

  /** Returns the number of events that their streams have yet to confirm. */
  public long getBacklogCount() {
    return presenceForwarder.getBacklogCount()
        + deliveryForwarder.getBacklogCount()
        + lookupForwarder.getBacklogCount()
        + events.getHeldEvents().getCount()
        - deferredRanges.getCount();
  }

  /**
   * Returns whether work that ends many deliveries should wait until the next tick, because it
   * would turn outcomes into gaps. Nothing waits for an event stream that makes no progress.
   */
  boolean isCongested() {
    return isCongested(EventQueue.Id.DELIVERIES) || isCongested(EventQueue.Id.LOOKUPS);
  }

  private boolean isCongested(EventQueue.Id queueId) {
    EventQueue queue = events.getQueue(queueId);
    if (isBelowLimit(queue.getSizeBytes() * 100 / CONGESTION_PERCENT, DELIVERY_EIGHTHS)
        || queue.getOpenGap() != null
        || !getForwarder(queueId).isMakingProgress()) {
      return false;
    }
    getForwarder(queueId).removeForwardedEvents();
    return !isBelowLimit(queue.getSizeBytes() * 100 / CONGESTION_PERCENT, DELIVERY_EIGHTHS);
  }

  public void addEvent(EventQueue.Id queueId, OutboxEvent event) {
    if (queueId != EventQueue.Id.DELIVERIES || !mayBeAborted(event)) {
      queueEvent(queueId, event);
    } else {
      holdEvent(event, heldEventResolver::addSequence);
    }
  }

  /** Adds {@code range} to the {@link DeferredRanges}. */
  void deferRange(OutboxEvent.RangeOutcome range) {
    if (context.versionGate().isActive(ClusterVersion.V4)) {
      holdEvent(range, deferredRanges::addSequence);
    } else {
      queueEvent(EventQueue.Id.DELIVERIES, range);
    }
  }

  private void holdEvent(OutboxEvent event, LongConsumer onHeld) {
    if (hasRoom(2 * events.getHeldEvents().getSizeBytes(), DELIVERY_EIGHTHS)
        && hasRoom(EventQueue.Id.DELIVERIES, 100)) {
      onHeld.accept(events.getNextSequence());
      bufferChange(events.createHold(event));
    } else {
      countLostEvents(EventQueue.Id.DELIVERIES, 1);
    }
  }

  /** Only a committed record is sent, cached, or has its details stored. */
  private boolean mayBeAborted(OutboxEvent event) {
    OutboxEvent.CommandReference command = EventEncoder.findCommand(event);
    if (command == null
        || command.details() != null
        || (event instanceof OutboxEvent.Outcome outcome
            && SENT_RESULTS.contains(outcome.result()))) {
      return false;
    }
    ReportedStream stream = events.findStream(command.source().streamId());
    return stream != null
        && stream.mayBeTransactional(command.source(), command.offset())
        && commands.findCommand(command.source(), command.offset()) == null;
  }

  void queueEvent(EventQueue.Id queueId, OutboxEvent event) {
    if (queueId != EventQueue.Id.UNMATCHED) {
      getForwarder(queueId).removeForwardedEvents();
      closeGapIfPossible(queueId);
    }
    EventQueue.Id targetId = queueId == EventQueue.Id.DELIVERIES ? selectQueue(event) : queueId;
    if (events.getQueue(queueId).getOpenGap() == null && hasRoom(targetId, 100)) {
      bufferEvent(targetId, event);
    } else {
      countLostEvents(queueId == EventQueue.Id.UNMATCHED ? EventQueue.Id.DELIVERIES : queueId, 1);
    }
  }

  private EventQueue.Id selectQueue(OutboxEvent outcome) {
    lookupForwarder.removeForwardedEvents();
    return context.versionGate().isActive(ClusterVersion.V6)
        ? selector.selectQueue(outcome)
        : EventQueue.Id.DELIVERIES;
  }

  public void countLostEvents(EventQueue.Id queueId, long count) {
    context.metrics().lostEvents.increment((double) count);
    bufferChange(new EventChange.CountLost(queueId, count, getTimeMillis()));
  }

  public void bufferChange(EventChange change) {
    log.bufferOperation(new SessionOperation.ChangeEvents(change));
  }

  public void handleReply(EventBatch.Reply reply) {
    if (reply.streamId() == StreamKind.PRESENCE_EVENTS_ID) {
      presenceForwarder.handleReply(reply.endSequence());
    } else if (reply.isLookupQueue()) {
      lookupForwarder.handleReply(reply.endSequence());
    } else {
      deliveryForwarder.handleReply(reply.endSequence());
      lookupForwarder.scheduleNextBatch();
    }
  }

  public void onTick(boolean isWritable) {
    presenceForwarder.onTick(isWritable);
    deliveryForwarder.onTick(isWritable);
    lookupForwarder.onTick(isWritable);
    heldEventResolver.onTick(isWritable);
    if (isWritable) {
      deferredRanges.releaseFinishedRanges();
      if (isPresenceEnabled()) {
        closeGapIfPossible(EventQueue.Id.PRESENCE);
      }
      closeGapIfPossible(EventQueue.Id.DELIVERIES);
    }
  }

  private void closeGapIfPossible(EventQueue.Id queueId) {
    OutboxEvent.Gap gap = events.getQueue(queueId).getOpenGap();
    if (gap != null) {
      getForwarder(queueId).removeForwardedEvents();
      if (hasRoom(queueId, RESUME_PERCENT)) {
        bufferEvent(queueId, gap);
      }
    }
  }

  private void bufferEvent(EventQueue.Id queueId, OutboxEvent event) {
    if (events.getNextSequence() < minSequence) {
      bufferChange(new EventChange.SkipSequences(minSequence));
    }
    if (queueId == EventQueue.Id.LOOKUPS) {
      selector.recordEvent(event, events.getQueue(queueId).getEndIndex());
    }
    bufferChange(events.createAddition(queueId, event));
    if (queueId != EventQueue.Id.UNMATCHED) {
      getForwarder(queueId).forwardAfterCommit();
    }
  }

  /** Returns the memory for the logged matches of one stream. */
  public long getMatchLimitBytes() {
    return Math.max(MIN_QUEUE_LIMIT_BYTES, memory.getOutboxLimitBytes() / 8);
  }

  /**
   * The queues have separate parts of the memory, so that an outage of one stream spares the other.
   */
  private boolean hasRoom(EventQueue.Id queueId, int percent) {
    long sizeBytes = events.getQueue(queueId).getSizeBytes() * 100 / percent;
    return switch (queueId) {
      case PRESENCE -> hasRoom(sizeBytes, 3);
      case DELIVERIES ->
          hasRoom(
              sizeBytes
                  + events.getHeldEvents().getSizeBytes()
                  + events.getQueue(EventQueue.Id.LOOKUPS).getSizeBytes(),
              DELIVERY_EIGHTHS);
      case LOOKUPS ->
          hasRoom(
                  (sizeBytes + events.getHeldEvents().getSizeBytes()) * 100 / LOOKUP_PERCENT,
                  DELIVERY_EIGHTHS)
              && hasRoom(EventQueue.Id.DELIVERIES, percent);
      case UNMATCHED -> hasRoom(sizeBytes, 1);
    };
  }

  private boolean hasRoom(long sizeBytes, int eighths) {
    return log.getBufferedBytes() < getEntryLimitBytes() && isBelowLimit(sizeBytes, eighths);
  }

  /** Returns false once an operation has so many events that their details must be read later. */
  boolean hasRoomForDetails() {
    return log.getBufferedBytes() < getEntryLimitBytes() / 2;
  }

  private int getEntryLimitBytes() {
    return Math.min(MAX_ENTRY_BYTES, context.maxEntryBytes() / 4 * 3);
  }

  private boolean isBelowLimit(long sizeBytes, int eighths) {
    return sizeBytes < MIN_QUEUE_LIMIT_BYTES
        || sizeBytes < memory.getOutboxLimitBytes() * eighths / 8;
  }

  private EventForwarder getForwarder(EventQueue.Id queueId) {
    return switch (queueId) {
      case PRESENCE -> presenceForwarder;
      case LOOKUPS -> lookupForwarder;
      case DELIVERIES, UNMATCHED -> deliveryForwarder;
    };
  }
}
