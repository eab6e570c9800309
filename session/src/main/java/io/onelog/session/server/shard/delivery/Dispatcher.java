package io.onelog.session.server.shard.delivery;

import io.onelog.core.LatencySampler;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.time.AgeReference;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.BulkWriteDetector;
import io.onelog.replication.Replica;
import io.onelog.session.Delivery;
import io.onelog.session.protocol.DeliveryDeadline;
import io.onelog.session.protocol.DeliveryFailure;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.protocol.PacketIds;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.Attachment;
import io.onelog.session.server.shard.connection.GatewayChannel;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.state.DeliveryOptions;
import io.onelog.session.server.state.EntryReservationTable;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.protocol.ConnectionEpochs;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends committed inbox entries to their connections in order, and records acknowledgments. */
public final class Dispatcher {
  private final SessionShardContext context;
  private final DeliveryWindow window;
  private final ReceiverTable receivers;
  private final OperationLog log;
  private final MessageCache cache;
  private final EntryReservationTable reservations;
  private final OutcomeRecorder outcomes;
  private final DeliveryCompleter completer;
  private final DeliveryGuard guard;
  private final ExpiryResolver expiries;
  private final InboxPolicy policy;
  private final PayloadReader payloads;
  private final EntryWithholder withholder;
  private final SourceBlocker blocker;
  private final PacketIdConfirmer packetIds;
  private final QueueReader queues;
  private final BudgetedJob resumeJob;
  private final SequencedSet<GatewayChannel> resumedChannels = new LinkedHashSet<>();
  private final BacklogReader<Receiver> backlogs;
  private final BulkWriteDetector bulkWrites;
  private final VersionGate versionGate;
  private final long minIdSinceLoss;

  public Dispatcher(
      SessionShardContext context,
      DeliveryWindow window,
      ReceiverTable receivers,
      Replica replica,
      OperationLog log,
      MessageCache cache,
      SessionShardState state,
      StreamCursors cursors,
      InboxPolicy policy,
      Consumer<Session> onEntryCompleted,
      DeliveryGuard guard,
      ExpiryResolver expiries,
      OutcomeRecorder outcomes) {
    this.window = window;
    bulkWrites = replica.createBulkWriteDetector();
    versionGate = replica.getVersionGate();
    minIdSinceLoss =
        ConnectionEpochs.getFloorAfterLosses(replica.getLeaderEpoch() / ShardInfo.LOSS_EPOCH_STEP);
    this.receivers = receivers;
    this.expiries = expiries;
    this.guard = guard;
    this.policy = policy;
    this.outcomes = outcomes;
    this.context = context;
    this.log = log;
    this.cache = cache;
    reservations = state.getEntryReservations();
    completer = new DeliveryCompleter(log, outcomes, onEntryCompleted);
    withholder = new EntryWithholder(context, this::dispatchInbox);
    blocker = new SourceBlocker(context, state.getShares(), withholder, this::dispatchInbox);
    payloads = new PayloadReader(context, completer, cache, reservations, blocker);
    packetIds = new PacketIdConfirmer(log, this::dispatchInbox);
    resumeJob = new BudgetedJob(context.loop(), this::resumeNextConnection);
    queues =
        new QueueReader(
            context,
            receivers,
            replica,
            log,
            policy,
            cache,
            cursors.getTakeoverOrder(),
            outcomes::isCongested,
            this::dispatchAfterCommit);
    backlogs =
        new BacklogReader<>(
            context,
            replica,
            log,
            cache::offerMessage,
            cursors,
            policy,
            outcomes,
            this::dispatchAfterCommit);
  }

  SourceBlocker getBlocker() {
    return blocker;
  }

  /** Takes the {@code message} of the entry that was just added to the inbox. */
  void addRoutedMessage(Receiver receiver, SourceMessage message) {
    long sequence = receiver.session.getInbox().getEndSequence() - 1;
    context.metrics().commitStage.startStage(receiver, sequence);
    boolean isKept = cache.reserveMessage(receiver, message);
    Runnable dispatch = () -> dispatchRoutedMessage(receiver, sequence, isKept ? message : null);
    if (mayWaitForBulkCommit(receiver, sequence)) {
      log.runAfterBulkCommit(dispatch);
    } else {
      log.runAfterCommit(dispatch);
    }

    sampleLatency(message, false);
  }

  /** Returns whether commands are so frequent that their entries wait for bulk rounds. */
  boolean isBulkRate() {
    return bulkWrites.isRateHigh(context.loop().getCycleNanos());
  }

  /** Starts the commit of the reserved entry that was just added to the inbox. */
  void addReservedEntry(Receiver receiver) {
    countEntry(receiver);
    dispatchAfterCommit(receiver);
  }

  /** Takes the committed {@code message} of the entry at {@code sequence}, which was reserved. */
  void confirmReservedEntry(Receiver receiver, long sequence, SourceMessage message) {
    InboxEntry entry = receiver.session.getInbox().getEntry(sequence);
    if (entry != null && !entry.received() && sequence >= receiver.sendSequence) {
      cache.offerMessage(receiver, sequence, message);
      context.metrics().commitStage.startStage(receiver, sequence);
      if (sequence < receiver.committedSequence) {
        context.metrics().commitStage.finishStage(receiver, sequence);
      }
      sampleLatency(message, sequence < receiver.committedSequence);
    }
    // A delivery may end the connection, which must not change the matches that are being routed.
    context.loop().execute(() -> dispatchInbox(receiver));
  }

  /**
   * Sends and skips no entry from {@code sequence} on until every operation so far is committed.
   */
  void holdUntilCommit(Receiver receiver, long sequence) {
    SortedSet<Long> held = Objects.requireNonNullElseGet(receiver.heldSequences, TreeSet::new);
    held.add(sequence);
    receiver.heldSequences = held;
    log.runAfterCommit(
        () -> {
          held.remove(sequence);
          receiver.heldSequences = held.isEmpty() ? null : held;
          context.loop().execute(() -> dispatchInbox(receiver));
        });
  }

  private void sampleLatency(SourceMessage message, boolean isCommitted) {
    LatencySampler latency = context.metrics().deliveryLatency;
    if (latency.selectEvent()) {
      long expiryStartMs = message.expiryStartMs();
      Runnable recorder =
          () ->
              latency.recordLatency(
                  context.loop().getClock().getElapsedMillis() - expiryStartMs,
                  TimeUnit.MILLISECONDS);
      if (isCommitted) {
        recorder.run();
      } else {
        log.runAfterBulkCommit(recorder);
      }
    }
  }

  /** The commands of a single busy device do not make the rate high. */
  private void countEntry(Receiver receiver) {
    if (receiver.session.getInbox().getEntryCount() == 1) {
      bulkWrites.countWrites(1, context.loop().getCycleNanos());
    }
  }

  /** Counts the entry at {@code sequence}, and returns whether its commit may wait for others. */
  private boolean mayWaitForBulkCommit(Receiver receiver, long sequence) {
    Inbox inbox = receiver.session.getInbox();
    int entryCount = inbox.getEntryCount();
    boolean isQos2 = Objects.requireNonNull(inbox.getEntry(sequence)).options().qos() == 2;
    countEntry(receiver);
    return isBulkRate()
        && 2 * entryCount
            < (isQos2 ? receiver.limits.qos2Maximum() : receiver.limits.receiveMaximum())
        && !needsPromptCompletion(receiver);
  }

  private void dispatchRoutedMessage(
      Receiver receiver, long sequence, @Nullable SourceMessage message) {
    receiver.committedSequence = sequence + 1;
    context.metrics().commitStage.finishStage(receiver, sequence);
    if (message == null) {
      dispatchInbox(receiver);
      return;
    }
    cache.beginHandoff(receiver, sequence, message);
    dispatchInbox(receiver);
    cache.endHandoff();
  }

  /** Sends the entries that the inbox holds now, once they are committed. */
  public void dispatchAfterCommit(Receiver receiver) {
    long endSequence = receiver.session.getInbox().getEndSequence();
    log.runAfterCommit(
        () -> {
          receiver.committedSequence = endSequence;
          context.metrics().commitStage.finishStage(receiver, endSequence - 1);
          dispatchInbox(receiver);
        });
  }

  /** As {@link #dispatchAfterCommit}, for a new connection, whose CONNECT sets the urgency. */
  public void dispatchAfterConnect(Receiver receiver) {
    long endSequence = receiver.session.getInbox().getEndSequence();
    log.runAfterSharedCommit(
        () -> {
          receiver.committedSequence = endSequence;
          dispatchInbox(receiver);
        });
  }

  /** Has the next tick look at the backlog, in case no acknowledgment does so first. */
  void scheduleRefill(Receiver receiver) {
    backlogs.scheduleRefill(receiver);
  }

  /** A record was added to the queue of one of the session's filters. */
  void requestQueuedRecords(Receiver receiver) {
    queues.requestTurn(receiver);
  }

  /** See {@link QueueReader#takeOfflineRecords}. */
  public boolean takeOfflineRecords(Session session, int maxCount) {
    return queues.takeOfflineRecords(session, maxCount);
  }

  /** Starts the refills that were scheduled. The shard must be writable. */
  public void resumeRefills() {
    backlogs.resumeRefills();
    queues.retryWaitingConnections();
    withholder.onTick();
    blocker.onTick();
    expiries.logChangedDefaults();
  }

  /** Continues from the position that the gateway replayed, and logs what it has completed. */
  public void restorePosition(Receiver receiver, SessionRequest.Attach request) {
    long nextSequence = request.nextSequence();
    long[] inFlightSequences = request.inFlightSequences();
    long[] withheldSequences = request.withheldSequences();
    request.failures().forEach(failure -> completer.addFailure(receiver, failure));
    Inbox inbox = receiver.session.getInbox();
    for (long sequence : withheldSequences) {
      // If the drop is lost, the next leader must not take the entry for a delivered one.
      log.runAfterCommit(() -> EntryWithholder.reportIfDropped(receiver, sequence));
    }
    for (long sequence = inbox.getHeadSequence();
        sequence < nextSequence;
        sequence = inbox.findNextSequence(sequence + 1)) {
      InboxEntry entry = Objects.requireNonNull(inbox.getEntry(sequence));
      if (Arrays.binarySearch(inFlightSequences, sequence) >= 0) {
        receiver.addInFlightCount(entry.options().qos(), 1);
      } else if (Arrays.binarySearch(withheldSequences, sequence) >= 0) {
        withholder.restoreEntry(receiver, sequence);
      } else {
        completer.completeExchange(receiver, sequence, entry);
      }
    }
    receiver.sendSequence = Math.max(nextSequence, inbox.getHeadSequence());
    if (inbox.getEntryCount() > 0 || !receiver.session.getBacklog().isEmpty()) {
      dispatchAfterCommit(receiver);
    }
    queues.requestTurn(receiver);
  }

  public void handleFailure(Receiver receiver, DeliveryFailure failure) {
    completer.addFailure(receiver, failure);
  }

  public void handleComplete(Receiver receiver, long sequence) {
    InboxEntry entry = receiver.session.getInbox().getEntry(sequence);
    if (entry != null) {
      receiver.addInFlightCount(entry.options().qos(), -1);
      completer.completeExchange(receiver, sequence, entry);
      dispatchInbox(receiver);
    }
  }

  /** Commits the PUBREC before the PUBREL goes out, so that no leader sends the PUBLISH again. */
  public void handleReceived(Receiver receiver, long sequence) {
    InboxEntry entry = receiver.session.getInbox().getEntry(sequence);
    if (entry != null && !entry.received()) {
      completer.releaseExchange(receiver, sequence);
    }
    Runnable releaseSender =
        () ->
            receiver
                .getChannel()
                .sendEvent(new SessionEvent.Release(receiver.getConnectionId(), sequence));
    if (needsPromptCompletion(receiver)) {
      log.runAfterCommit(releaseSender);
    } else if (isBulkRate()) {
      log.runAfterBulkCommit(releaseSender);
    } else {
      log.runAfterDeferredCommit(releaseSender);
    }
  }

  public void handlePacketIdConfirmation(Receiver receiver, long endSequence) {
    packetIds.handleConfirmation(receiver, endSequence);
  }

  /** Adds an entry that a gateway drops to the expired count of {@code session}. */
  public void countExpiredEntry(Session session) {
    log.bufferOperation(new SessionOperation.CountExpiredEntry(session.getSessionId()));
  }

  /** See {@link ExpiredEntrySearch#startSearch}. */
  public void findExpiredEntries(Session session, long[] sequences, Consumer<Set<Long>> onResult) {
    ExpiredEntrySearch.startSearch(context, expiries, session, sequences, onResult);
  }

  public void setWritable(Receiver receiver, boolean writable) {
    receiver.writable = writable;
    dispatchInbox(receiver);
  }

  /** Continues the connections that wait for room in the window of {@code channel}. */
  public void resumeChannel(GatewayChannel channel) {
    queues.resumeChannel(channel);
    if (channel.hasWaitingAttachments()) {
      resumedChannels.add(channel);
      resumeJob.runSteps();
    }
    window.resumeWaiters();
  }

  private boolean resumeNextConnection() {
    if (resumedChannels.isEmpty()) {
      return false;
    }
    Attachment waiting = resumedChannels.getFirst().pollWaitingAttachment();
    if (waiting == null) {
      resumedChannels.removeFirst();
    } else {
      dispatchInbox(receivers.getReceiver(waiting));
    }
    return true;
  }

  /** Sends as many entries as the connection takes, and refills the inbox if it has room. */
  public void dispatchInbox(Receiver receiver) {
    if (!receiver.isActive() || !receiver.isEstablished()) {
      return;
    }
    if (receiver.withheld != null) {
      receiver.withheld.retryIfRulesChanged(context.access().getVersion());
    }
    while (receiver.writable && dispatchNextEntry(receiver)) {
      context.loop().getWorkBudget().charge(1);
    }
    Inbox inbox = receiver.session.getInbox();
    if (inbox.countFreePacketIds() <= 0 && inbox.getEntryCount() < PacketIds.ID_COUNT) {
      log.appendOperation(new SessionOperation.SkipUsedPacketIds(receiver.session.getSessionId()));
    }
    queues.requestTurn(receiver);
    // Messages that wait behind a payload read would fill the cache, and then be read twice.
    if (receiver.payloadRead == null) {
      backlogs.refillInbox(receiver);
    }
  }

  /** Sends, skips or withholds one entry, and returns false if it has to wait. */
  private boolean dispatchNextEntry(Receiver receiver) {
    long sequence = EntryWithholder.findDueSequence(receiver, 0);
    long sendLimit = receiver.getSendLimit();
    if (sequence >= sendLimit) {
      // Any remaining entries below sendLimit were completed without being sent.
      receiver.sendSequence = Math.max(receiver.sendSequence, sendLimit);
      return false;
    }
    if (!dispatchEntry(receiver, sequence)) {
      return false;
    }
    EntryWithholder.advancePast(receiver, sequence);
    return true;
  }

  private boolean dispatchEntry(Receiver receiver, long sequence) {
    InboxEntry entry = receiver.session.getInbox().getEntry(sequence);
    if (entry == null) {
      return true;
    }
    if (entry.received()) {
      receiver.addInFlightCount(entry.options().qos(), 1);
      receiver
          .getChannel()
          .sendEvent(new SessionEvent.Release(receiver.getConnectionId(), sequence));
      return true;
    }
    boolean isBlocked = blocker.isBlocked(receiver, sequence, entry.source());
    if ((!isBlocked
            && (!receiver.hasRoomFor(entry.options().qos())
                || reservations.findByEntry(receiver.session, sequence) != null))
        || (entry.options().qos() == 2 && !packetIds.checkOrConfirmPacketId(receiver, sequence))) {
      return false;
    }
    if (isBlocked) {
      return blocker.tryWithholdEntry(receiver, sequence, entry.options().qos());
    }
    if (!expiries.checkOrLogDefault(entry)) {
      dispatchAfterCommit(receiver);
      return false;
    }
    if (window.isWaiting(receiver)) {
      return false;
    }
    if (!receiver.getChannel().hasWindow()) {
      receiver.getChannel().awaitWindow(receiver.attachment);
      return false;
    }
    SourceMessage message = cache.takeMessage(receiver, sequence);
    if (message == null) {
      payloads.readPayloads(receiver, entry.source());
      return false;
    }
    // A cached message outlives its stream, whose default expiry is then unknown.
    if (context.logReader().isSourceDeleted(entry.source())) {
      return dropEntry(receiver, sequence, DeliveryResult.DELETED);
    }
    int sizeBytes = MessageSizes.estimateBytes(message.message());
    if (!window.checkOrAwaitRoom(receiver, sizeBytes, this::dispatchInbox)) {
      cache.offerMessage(receiver, sequence, message);
      return false;
    }
    outcomes.cacheCommand(entry.source(), message);
    SourceMessage resolved = expiries.resolveExpiry(receiver.session, sequence, entry, message);
    return switch (guard.checkDelivery(receiver, sequence, entry, message.message().topic())) {
      case SEND -> {
        if (isDroppedAsExpired(receiver.session, sequence, resolved)) {
          yield dropEntry(receiver, sequence, DeliveryResult.EXPIRED);
        }
        sendMessage(receiver, sequence, entry.options(), resolved);
        yield true;
      }
      case DROP -> dropEntry(receiver, sequence, DeliveryResult.NOT_AUTHORIZED);
      case WITHHOLD -> {
        AgeReference now = context.loop().getClock().getDeliveryReference();
        if (!resolved.hasExpired(now)) {
          withholder.withholdEntry(receiver, sequence, resolved.getExpiryMs(now));
          yield true;
        }
        yield dropEntry(receiver, sequence, DeliveryResult.EXPIRED);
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
   * Returns false for a QoS 2 exchange that may have started, whose PUBREL waits for the commit.
   */
  private boolean dropEntry(Receiver receiver, long sequence, DeliveryResult result) {
    boolean needsRelease = receiver.session.isStartedExchange(sequence);
    completer.dropEntry(receiver, sequence, result);
    if (needsRelease) {
      dropCachedStartedEntries(receiver, sequence + 1);
      receiver.committedSequence = sequence;
      dispatchAfterCommit(receiver);
    }
    return !needsRelease;
  }

  /** Lets the consecutive expired exchanges from {@code fromSequence} on share one commit. */
  private void dropCachedStartedEntries(Receiver receiver, long fromSequence) {
    Session session = receiver.session;
    for (long sequence = EntryWithholder.findDueSequence(receiver, fromSequence);
        session.isStartedExchange(sequence);
        sequence = EntryWithholder.findDueSequence(receiver, sequence + 1)) {
      InboxEntry entry = Objects.requireNonNull(session.getInbox().getEntry(sequence));
      SourceMessage message = cache.findMessage(receiver, sequence);
      if (message == null
          || !isDroppedAsExpired(
              session, sequence, expiries.resolveExpiry(session, sequence, entry, message))) {
        return;
      }
      cache.takeMessage(receiver, sequence);
      completer.dropEntry(receiver, sequence, DeliveryResult.EXPIRED);
    }
  }

  private void sendMessage(
      Receiver receiver, long sequence, DeliveryOptions options, SourceMessage source) {
    boolean started = sequence < receiver.session.getStartedSequence();
    MqttMessage message = source.message();
    long expirySeconds = message.properties().expirySeconds();
    DeliveryDeadline deadline = null;
    if (expirySeconds != MessageProperties.NO_EXPIRY) {
      AgeReference now = context.loop().getClock().getDeliveryReference();
      long ageMs = Math.max(0, now.computeAgeMillis(source.expiryStartMs()));
      long remainingSeconds = Math.max(0, expirySeconds - ageMs / 1000);
      message = message.withProperties(message.properties().withExpirySeconds(remainingSeconds));
      deadline =
          new DeliveryDeadline(
              now.nowMillis(),
              source.getExpiryMs(now) - now.nowMillis(),
              receiver.getChannel().getContactNanos(),
              receiver.session.getInbox().isReportedSent(sequence));
    }
    boolean acknowledged = options.qos() > 0;
    receiver.addInFlightCount(options.qos(), 1);
    context.metrics().deliveries.increment();
    Delivery delivery =
        new Delivery(
            acknowledged ? PacketIds.toPacketId(sequence) : 0,
            options.qos(),
            started && acknowledged,
            options.retain(),
            options.subscriptionIds(),
            message);
    receiver
        .getChannel()
        .sendDelivery(
            new SessionEvent.Deliver(
                receiver.getConnectionId(),
                sequence,
                delivery,
                needsPromptCompletion(receiver),
                deadline,
                options.qos() == 2 && !started && mayHoldLostPacketIds(receiver.session)));
  }

  /** Stands in for the {@link PacketIdConfirmer} if the last loss preceded cluster version 5. */
  private boolean mayHoldLostPacketIds(Session session) {
    return session.getSessionId() < minIdSinceLoss
        && session.getUnconfirmedSequence() == Long.MAX_VALUE
        && versionGate.isActive(ClusterVersion.V4);
  }

  /** Returns whether the Receive Maximum or the inbox may soon hold back deliveries. */
  private boolean needsPromptCompletion(Receiver receiver) {
    Session session = receiver.session;
    return receiver.isHalfFull()
        || policy.getFreeCount(session) <= session.getInbox().getEntryCount()
        || !session.getBacklog().isEmpty();
  }
}
