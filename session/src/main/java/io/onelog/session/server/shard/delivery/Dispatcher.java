package io.onelog.session.server.shard.delivery;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.LatencySampler;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.time.AgeReference;
import io.onelog.replication.Replica;
import io.onelog.session.Delivery;
import io.onelog.session.protocol.DeliveryDeadline;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.protocol.PacketIds;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.Attachment;
import io.onelog.session.server.shard.connection.GatewayChannel;
import io.onelog.session.server.state.DeliveryOptions;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Sends committed inbox entries to their connections in order, and records acknowledgments. */
public final class Dispatcher {
  private final SessionShardContext context;
  private final OperationLog log;
  private final MessageCache cache;
  private final Consumer<Session> onEntryCompleted;
  private final DeliveryGuard guard;
  private final ExpiryResolver expiries;
  private final InboxPolicy policy;
  private final PayloadReader payloads;
  private final EntryWithholder withholder;
  private final QueueReader queues;
  private final BudgetedJob resumeJob;
  private final SequencedSet<GatewayChannel> resumedChannels = new LinkedHashSet<>();
  private final BacklogReader<Attachment> backlogs;

  public Dispatcher(
      SessionShardContext context,
      Replica replica,
      OperationLog log,
      MessageCache cache,
      StreamCursors cursors,
      InboxPolicy policy,
      Consumer<Session> onEntryCompleted,
      DeliveryGuard guard,
      ExpiryResolver expiries) {
    this.expiries = expiries;
    this.guard = guard;
    this.policy = policy;
    this.onEntryCompleted = onEntryCompleted;
    this.context = context;
    this.log = log;
    this.cache = cache;
    payloads = new PayloadReader(context, log, cache, this::dispatchInbox);
    withholder = new EntryWithholder(context, this::dispatchInbox);
    resumeJob = new BudgetedJob(context.loop(), this::resumeNextConnection);
    queues =
        new QueueReader(
            context,
            replica,
            log,
            policy,
            cache,
            cursors.getTakeoverOrder(),
            this::dispatchAfterCommit);
    backlogs =
        new BacklogReader<>(
            context, replica, log, cache::offerMessage, cursors, policy, this::dispatchAfterCommit);
  }

  /** Takes the {@code message} of the entry that was just added to the inbox. */
  void addRoutedMessage(Attachment attachment, SourceMessage message) {
    long sequence = attachment.session.getInbox().getEndSequence() - 1;
    cache.offerMessage(attachment, sequence, message);
    context.metrics().commitStage.startStage(attachment, sequence);
    dispatchAfterCommit(attachment);
    LatencySampler latency = context.metrics().deliveryLatency;
    if (latency.selectEvent()) {
      long timestampMs = message.timestampMs();
      log.runAfterCommit(
          () ->
              latency.recordLatency(
                  context.loop().getClock().getTimeMillis() - timestampMs, TimeUnit.MILLISECONDS));
    }
  }

  /** Sends the entries that the inbox holds now, once they are committed. */
  public void dispatchAfterCommit(Attachment attachment) {
    long endSequence = attachment.session.getInbox().getEndSequence();
    log.runAfterCommit(
        () -> {
          attachment.committedSequence = endSequence;
          context.metrics().commitStage.finishStage(attachment, endSequence - 1);
          dispatchInbox(attachment);
        });
  }

  /** Has the next tick look at the backlog, in case no acknowledgment does so first. */
  void scheduleRefill(Attachment attachment) {
    backlogs.scheduleRefill(attachment);
  }

  /** A record was added to the queue of one of the session's filters. */
  void requestQueuedRecords(Attachment attachment) {
    queues.requestTurn(attachment);
  }

  /** Starts the refills that were scheduled. The shard must be writable. */
  public void resumeRefills() {
    backlogs.resumeRefills();
    queues.retryWaitingConnections();
    withholder.onTick();
    expiries.logChangedDefaults();
  }

  /** Continues from the position that the gateway replayed, and logs what it has completed. */
  public void restorePosition(
      Attachment attachment,
      long nextSequence,
      long[] inFlightSequences,
      long[] withheldSequences) {
    Inbox inbox = attachment.session.getInbox();
    for (long sequence : withheldSequences) {
      EntryWithholder.reportIfDropped(attachment, sequence);
    }
    for (long sequence = inbox.getHeadSequence();
        sequence < nextSequence;
        sequence = inbox.findNextSequence(sequence + 1)) {
      InboxEntry entry = Objects.requireNonNull(inbox.getEntry(sequence));
      if (Arrays.binarySearch(inFlightSequences, sequence) >= 0) {
        attachment.addInFlightCount(entry.options().qos(), 1);
      } else if (Arrays.binarySearch(withheldSequences, sequence) >= 0) {
        withholder.restoreEntry(attachment, sequence);
      } else {
        completeEntry(attachment, sequence);
      }
    }
    attachment.sendSequence = Math.max(nextSequence, inbox.getHeadSequence());
    if (inbox.getEntryCount() > 0 || !attachment.session.getBacklog().isEmpty()) {
      dispatchAfterCommit(attachment);
    }
    queues.requestTurn(attachment);
  }

  public void handleComplete(Attachment attachment, long sequence) {
    InboxEntry entry = attachment.session.getInbox().getEntry(sequence);
    if (entry != null) {
      attachment.addInFlightCount(entry.options().qos(), -1);
      completeEntry(attachment, sequence);
      dispatchInbox(attachment);
    }
  }

  /** Commits the PUBREC before the PUBREL goes out, so that no leader sends the PUBLISH again. */
  public void handleReceived(Attachment attachment, long sequence) {
    InboxEntry entry = attachment.session.getInbox().getEntry(sequence);
    if (entry != null && !entry.received()) {
      log.appendOperation(
          new SessionOperation.MarkReceived(attachment.session.getSessionId(), sequence));
    }
    Runnable releaseSender =
        () ->
            attachment.channel.sendEvent(
                new SessionEvent.Release(attachment.connectionId, sequence));
    if (needsPromptCompletion(attachment)) {
      log.runAfterCommit(releaseSender);
    } else {
      log.runAfterDeferredCommit(releaseSender);
    }
  }

  public void setWritable(Attachment attachment, boolean writable) {
    attachment.writable = writable;
    dispatchInbox(attachment);
  }

  /** Continues the connections that wait for room in the window of {@code channel}. */
  public void resumeChannel(GatewayChannel channel) {
    queues.resumeChannel(channel);
    if (channel.hasWaitingAttachments()) {
      resumedChannels.add(channel);
      resumeJob.runSteps();
    }
    context.deliveryWindow().resumeWaiters();
  }

  private boolean resumeNextConnection() {
    if (resumedChannels.isEmpty()) {
      return false;
    }
    Attachment waiting = resumedChannels.getFirst().pollWaitingAttachment();
    if (waiting == null) {
      resumedChannels.removeFirst();
    } else {
      dispatchInbox(waiting);
    }
    return true;
  }

  /** Sends as many entries as the connection takes, and refills the inbox if it has room. */
  public void dispatchInbox(Attachment attachment) {
    if (!attachment.isActive() || !attachment.isEstablished()) {
      return;
    }
    if (attachment.withheld != null) {
      attachment.withheld.retryIfRulesChanged(context.access().getVersion());
    }
    while (attachment.writable && dispatchNextEntry(attachment)) {
      context.loop().getWorkBudget().charge(1);
    }
    Inbox inbox = attachment.session.getInbox();
    if (inbox.countFreePacketIds() <= 0 && inbox.getEntryCount() < PacketIds.ID_COUNT) {
      log.appendOperation(
          new SessionOperation.SkipUsedPacketIds(attachment.session.getSessionId()));
    }
    queues.requestTurn(attachment);
    // Messages that wait behind a payload read would fill the cache, and then be read twice.
    if (!attachment.readingPayloads) {
      backlogs.refillInbox(attachment);
    }
  }

  /** Sends, skips or withholds one entry, and returns false if it has to wait. */
  private boolean dispatchNextEntry(Attachment attachment) {
    long sequence = EntryWithholder.findDueSequence(attachment, 0);
    if (sequence >= attachment.committedSequence) {
      // Any remaining entries below committedSequence were completed without being sent.
      attachment.sendSequence = Math.max(attachment.sendSequence, attachment.committedSequence);
      return false;
    }
    if (!dispatchEntry(attachment, sequence)) {
      return false;
    }
    EntryWithholder.advancePast(attachment, sequence);
    return true;
  }

  private boolean dispatchEntry(Attachment attachment, long sequence) {
    InboxEntry entry = attachment.session.getInbox().getEntry(sequence);
    if (entry == null) {
      return true;
    }
    if (entry.received()) {
      attachment.addInFlightCount(entry.options().qos(), 1);
      attachment.channel.sendEvent(new SessionEvent.Release(attachment.connectionId, sequence));
      return true;
    }
    if (!attachment.hasRoomFor(entry.options().qos())) {
      return false;
    }
    if (!expiries.checkOrLogDefault(entry)) {
      dispatchAfterCommit(attachment);
      return false;
    }
    if (context.deliveryWindow().isWaiting(attachment)) {
      return false;
    }
    if (!attachment.channel.hasWindow()) {
      attachment.channel.awaitWindow(attachment);
      return false;
    }
    SourceMessage message = cache.takeMessage(attachment, sequence);
    if (message == null) {
      payloads.readPayloads(attachment, entry.source());
      return false;
    }
    // A cached message outlives its stream, whose default expiry is then unknown.
    if (context.logReader().isSourceDeleted(entry.source())) {
      return dropEntry(attachment, sequence, context.metrics().deletedMessages);
    }
    int sizeBytes = MessageSizes.estimateBytes(message.message());
    if (!context.deliveryWindow().checkOrAwaitRoom(attachment, sizeBytes, this::dispatchInbox)) {
      cache.offerMessage(attachment, sequence, message);
      return false;
    }
    SourceMessage resolved = expiries.resolveExpiry(attachment.session, sequence, entry, message);
    return switch (guard.checkDelivery(attachment, sequence, entry, message.message().topic())) {
      case SEND -> {
        if (isDroppedAsExpired(attachment.session, sequence, resolved)) {
          yield dropEntry(attachment, sequence, context.metrics().expiredMessages);
        }
        sendMessage(attachment, sequence, entry.options(), resolved);
        yield true;
      }
      case DROP -> dropEntry(attachment, sequence, context.metrics().unauthorizedMessages);
      case WITHHOLD -> {
        AgeReference now = context.loop().getClock().getDeliveryReference();
        if (!resolved.hasExpired(now)) {
          withholder.withholdEntry(attachment, sequence, resolved.getExpiryMs(now));
          yield true;
        }
        yield dropEntry(attachment, sequence, context.metrics().expiredMessages);
      }
      case KEEP -> false;
    };
  }

  /** A QoS 2 message no longer expires once its PUBLISH is known to be sent (MQTT-4.3.3-7). */
  private boolean isDroppedAsExpired(Session session, long sequence, SourceMessage message) {
    return message.message().properties().expirySeconds() != MessageProperties.NO_EXPIRY
        && !session.getInbox().isReportedSent(sequence)
        && message.hasExpired(context.loop().getClock().getDeliveryReference());
  }

  /**
   * A QoS 2 exchange that may have started continues with PUBREL after a commit, and the result is
   * then false. A device that has the message completes it once, and any other only answers
   * PUBCOMP.
   */
  private boolean dropEntry(Attachment attachment, long sequence, Counter droppedMessages) {
    droppedMessages.increment();
    Session session = attachment.session;
    if (!session.isStartedExchange(sequence)) {
      completeEntry(attachment, sequence);
      return true;
    }
    log.appendOperation(new SessionOperation.MarkReceived(session.getSessionId(), sequence));
    dropCachedStartedEntries(attachment, sequence + 1);
    attachment.committedSequence = sequence;
    dispatchAfterCommit(attachment);
    return false;
  }

  /** Lets the consecutive expired exchanges from {@code fromSequence} on share one commit. */
  private void dropCachedStartedEntries(Attachment attachment, long fromSequence) {
    Session session = attachment.session;
    for (long sequence = EntryWithholder.findDueSequence(attachment, fromSequence);
        session.isStartedExchange(sequence);
        sequence = EntryWithholder.findDueSequence(attachment, sequence + 1)) {
      InboxEntry entry = Objects.requireNonNull(session.getInbox().getEntry(sequence));
      SourceMessage message = cache.findMessage(attachment, sequence);
      if (message == null
          || !isDroppedAsExpired(
              session, sequence, expiries.resolveExpiry(session, sequence, entry, message))) {
        return;
      }
      cache.takeMessage(attachment, sequence);
      context.metrics().expiredMessages.increment();
      log.appendOperation(new SessionOperation.MarkReceived(session.getSessionId(), sequence));
    }
  }

  private void sendMessage(
      Attachment attachment, long sequence, DeliveryOptions options, SourceMessage source) {
    boolean started = sequence < attachment.session.getStartedSequence();
    MqttMessage message = source.message();
    long expirySeconds = message.properties().expirySeconds();
    DeliveryDeadline deadline = null;
    if (expirySeconds != MessageProperties.NO_EXPIRY) {
      AgeReference now = context.loop().getClock().getDeliveryReference();
      long ageMs = Math.max(0, now.computeAgeMillis(source.timestampMs()));
      long remainingSeconds = Math.max(0, expirySeconds - ageMs / 1000);
      message = message.withProperties(message.properties().withExpirySeconds(remainingSeconds));
      deadline =
          new DeliveryDeadline(
              now.nowMillis(),
              source.getExpiryMs(now) - now.nowMillis(),
              attachment.channel.getContactNanos(),
              attachment.session.getInbox().isReportedSent(sequence));
    }
    boolean acknowledged = options.qos() > 0;
    attachment.addInFlightCount(options.qos(), 1);
    context.metrics().deliveries.increment();
    Delivery delivery =
        new Delivery(
            acknowledged ? PacketIds.toPacketId(sequence) : 0,
            options.qos(),
            started && acknowledged,
            options.retain(),
            options.subscriptionIds(),
            message);
    attachment.channel.sendDelivery(
        new SessionEvent.Deliver(
            attachment.connectionId,
            sequence,
            delivery,
            needsPromptCompletion(attachment),
            deadline));
  }

  /** Returns whether the Receive Maximum or the inbox may soon hold back deliveries. */
  private boolean needsPromptCompletion(Attachment attachment) {
    Session session = attachment.session;
    return attachment.isHalfFull()
        || policy.getFreeCount(session) <= session.getInbox().getEntryCount()
        || !session.getBacklog().isEmpty();
  }

  private void completeEntry(Attachment attachment, long sequence) {
    log.appendOperation(
        new SessionOperation.CompleteDelivery(attachment.session.getSessionId(), sequence));
    onEntryCompleted.accept(attachment.session);
  }
}
