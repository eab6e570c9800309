package io.onelog.mqtt;

import static io.onelog.mqtt.HeldPacketIds.ANY_USED_SHARD;
import static io.onelog.mqtt.codec.ReasonCode.SUCCESS;
import static io.onelog.stream.client.PublishClient.NO_PACKET_ID;
import static io.onelog.stream.client.PublishClient.NO_SESSION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolViolationException;
import io.onelog.mqtt.codec.PublishDecoder;
import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionInfo;
import io.onelog.session.protocol.ClientKeys;
import io.onelog.stream.client.MoveVerdict;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageFingerprint;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Appends one connection's publishes, in order, and acknowledges them in order once committed.
 *
 * <p>A method that returns a {@link WaitReason} other than {@code NONE} has changed nothing that a
 * second attempt would notice, and has arranged for the end of that wait.
 */
final class InboundPublisher implements PublishListener {

  /**
   * How long an ended connection's will and successor wait for a write that the client can resend.
   */
  private static final long RESENDABLE_WRITE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long NEVER = Long.MIN_VALUE;

  private final GatewayContext context;
  private final MqttConnection connection;
  private final PacketOutput output;
  private final SessionHandle session;

  private final long sessionId;
  private final long connectionEpoch;
  private final long clientKey;
  private final long keySuffix;
  private final boolean isDurable;
  private final AcknowledgmentQueue acknowledgments = new AcknowledgmentQueue();

  /** Null until the session has used QoS 2. */
  private @Nullable InboundQos2 qos2;

  private @Nullable TopicAliases topicAliases;

  /** Null until the first publish that takes a slot. */
  private @Nullable PublishWindow window;

  private int pendingQos0Count;

  /** The writes without an outcome, other than QoS 0 publishes. */
  private int pendingWriteCount;

  /** Some pending write may have been routed without knowledge of the streams from this id on. */
  private int firstUnknownStreamId;

  /** Some pending write may have been routed when only this many streams had been deleted. */
  private int knownDeletionCount;

  /** Set once the connection starts no further exchange. */
  private @Nullable SkippedPublishes skipped;

  /** When the oldest pending acknowledgment became the oldest. */
  private long waitStartNanos;

  private long lastPublishNanos = NEVER;

  /** See {@link FloodPacer}. */
  private long bucketEmptyNanos;

  InboundPublisher(
      GatewayContext context,
      MqttConnection connection,
      PacketOutput output,
      SessionHandle session,
      SessionInfo info,
      String clientId) {
    this.clientKey = ClientKeys.computeClientKey(clientId);
    this.keySuffix = ClientKeys.computeKeySuffix(clientId);
    this.context = context;
    this.connection = connection;
    this.output = output;
    this.session = session;
    this.sessionId = info.sessionId();
    this.connectionEpoch = info.connectionEpoch();
    this.isDurable = info.sessionPresent() || info.expirySeconds() > 0;
    if (!info.usedShards().isEmpty()) {
      qos2 = new InboundQos2(connection, sessionId, connectionEpoch, info.usedShards());
    }
    this.firstUnknownStreamId = context.publishClient.getNextStreamId();
  }

  /** Returns since when an acknowledgment has been waiting, or {@code nowNanos} if none is. */
  long getWaitStartNanos(long nowNanos) {
    return acknowledgments.getSize() == 0 ? nowNanos : waitStartNanos;
  }

  /**
   * Ignores every further QoS 1 and 2 publish, which the device resends on its next connection.
   * Returns whether the earlier ones are complete.
   */
  boolean finishExchanges() {
    skipped = skipped == null ? new SkippedPublishes(context, false) : skipped;
    return acknowledgments.getSize() == 0 && (qos2 == null || qos2.getSize() == 0);
  }

  /** No publish may take effect without an earlier change of a session that continues. */
  void skipPublishesBehindLostCall() {
    skipped = isDurable ? new SkippedPublishes(context, true) : skipped;
  }

  /** Returns until when a fence could refuse a message that a healthy cluster would commit. */
  long getPendingWriteDeadlineNanos() {
    if (pendingQos0Count > 0) {
      return Long.MAX_VALUE;
    }
    return pendingWriteCount > 0 ? waitStartNanos + RESENDABLE_WRITE_WAIT_NANOS : Long.MIN_VALUE;
  }

  boolean hasWritesInFlight() {
    return pendingQos0Count + pendingWriteCount > 0;
  }

  /** The message expiry includes the {@code ageNanos} since {@code packet} arrived. */
  WaitReason handlePublish(ByteBuffer packet, int packetBytes, long ageNanos) {
    if (session.arePublishesHeld()) {
      return WaitReason.PREDECESSORS;
    }
    Publication publication = decodePublication(packet, packetBytes).setAgeNanos(ageNanos);
    int packetId = context.publishDecoder.getPacketId();
    int qos = publication.getQos();
    if (skipped != null && skipped.trySkip(publication)) {
      return WaitReason.NONE;
    }
    long heldFingerprint =
        qos == 2 && qos2 != null ? qos2.getFingerprint(packetId) : MessageFingerprint.ABSENT;
    if (heldFingerprint == MessageFingerprint.ABSENT) {
      checkReceiveMaximum(qos);
    }
    WaitReason windowWait = checkWindows(qos, packetBytes);
    if (windowWait != WaitReason.NONE) {
      return windowWait;
    }
    if (heldFingerprint != MessageFingerprint.ABSENT
        && heldFingerprint == publication.computeFingerprint()) {
      // The queue's order makes this PUBREC wait for the commit of the original.
      enqueueAcknowledgment(PacketType.PUBREC, packetId, SUCCESS, 0);
      return WaitReason.NONE;
    }
    ShardId shard = context.publishClient.resolve(publication);
    if (shard == null) {
      return awaitMetadata();
    }
    if (!connection.canPublish(shard.streamId(), publication.getTopic())) {
      return refuseUnauthorizedPublish(qos, packetId);
    }
    boolean isDurableQos2 = qos == 2 && isDurable;
    if (isDurableQos2 && !getOrCreateQos2().isShardUsed(shard)) {
      return openShard(shard, publication);
    }
    if (isDurableQos2 && publication.getPendingChildIndex() != Publication.NO_CHILD) {
      // The key is about to move, and the publish may have to follow it.
      ShardId child = new ShardId(shard.streamId(), publication.getPendingChildIndex());
      if (!getOrCreateQos2().isShardUsed(child)) {
        return openShard(child, publication);
      }
    }
    WaitReason shardWait = checkShard(shard, packetBytes);
    if (shardWait != WaitReason.NONE) {
      return shardWait;
    }
    if (isDurableQos2) {
      return appendUnlessInOtherStream(shard, publication, packetId);
    }
    append(shard, publication, packetId);
    return WaitReason.NONE;
  }

  WaitReason handleRelease(ByteBuffer packet, int packetBytes) {
    int packetId =
        context.controlDecoder.decodeAcknowledgment(output.getVersion(), packet, packetBytes);
    if (session.arePublishesHeld()) {
      return WaitReason.PREDECESSORS;
    }
    if (isAcknowledgmentWindowFull()) {
      return WaitReason.ACKNOWLEDGMENT_WINDOW;
    }
    if (isDurable) {
      return acknowledgeAfterRelease(PacketType.PUBCOMP, packetId, SUCCESS);
    }
    boolean wasHeld = qos2 != null && qos2.remove(packetId) != null;
    enqueueAcknowledgment(
        PacketType.PUBCOMP,
        packetId,
        wasHeld ? SUCCESS : ReasonCode.PACKET_IDENTIFIER_NOT_FOUND,
        0);
    return WaitReason.NONE;
  }

  private InboundQos2 getOrCreateQos2() {
    if (qos2 == null) {
      qos2 = new InboundQos2(connection, sessionId, connectionEpoch, List.of());
    }
    return qos2;
  }

  private WaitReason checkShard(ShardId shard, int packetBytes) {
    if (hasDueWill(shard)) {
      return WaitReason.PREDECESSORS;
    }
    int nextStreamId = context.publishClient.getNextStreamId();
    if (!session.isStreamKnownToShard(shard.streamId())
        || (nextStreamId < session.getInheritedNextStreamId()
            && context.publishClient.isCatchAll(shard))) {
      return awaitMetadata();
    }
    int deletionCount = context.publishClient.getDeletedStreamCount();
    if (!hasWritesInFlight()) {
      firstUnknownStreamId = nextStreamId;
      knownDeletionCount = deletionCount;
    }
    // A publish to a new stream must not overtake one that the catch-all stream then refuses.
    // Nor must one to the catch-all stream overtake one that a deleted stream refuses.
    if (shard.streamId() >= firstUnknownStreamId
        || (deletionCount != knownDeletionCount && context.publishClient.isCatchAll(shard))) {
      return WaitReason.EARLIER_WRITES;
    }
    return context.capacityWaiters.checkOrAwaitCapacity(shard, packetBytes, connection)
        ? WaitReason.NONE
        : WaitReason.BUFFER_CAPACITY;
  }

  private WaitReason awaitMetadata() {
    context.loop.schedule(
        context.config.timeouts().sweepInterval(), () -> connection.resume(WaitReason.METADATA));
    return WaitReason.METADATA;
  }

  private boolean hasDueWill(ShardId shard) {
    List<String> topics = session.getDueWillTopics();
    for (int index = 0; index < topics.size(); index++) {
      ByteBuffer topic = UTF_8.encode(topics.get(index));
      Publication will = new Publication().setTopic(topic, 0, topic.limit());
      if (shard.equals(context.publishClient.resolve(will))) {
        return true;
      }
    }
    return false;
  }

  private boolean isDisplaced() {
    return connection.getPhase() == ConnectionPhase.DRAINING_INPUT;
  }

  /** A displaced connection cannot open {@code shard}, and leaves the message to its successor. */
  private WaitReason openShard(ShardId shard, Publication publication) {
    if (isDisplaced()) {
      skipped = new SkippedPublishes(context, false);
      skipped.trySkip(publication);
      return WaitReason.NONE;
    }
    session.useShard(shard, () -> getOrCreateQos2().addUsedShard(shard));
    return WaitReason.SHARD_OPENING;
  }

  private WaitReason appendUnlessInOtherStream(
      ShardId shard, Publication publication, int packetId) {
    InboundQos2 held = getOrCreateQos2();
    WaitReason probeWait = held.probeOtherStreams(shard, publication, packetId);
    if (probeWait != WaitReason.NONE) {
      return probeWait;
    }
    if (held.takeProbeResult()) {
      held.holdPacketId(packetId, ANY_USED_SHARD, publication);
      enqueueAcknowledgment(PacketType.PUBREC, packetId, SUCCESS, 0);
    } else {
      append(shard, publication, packetId);
    }
    return WaitReason.NONE;
  }

  /** As {@link #prefetchState}, before a packet instead of an outcome. */
  int prefetchInputState() {
    return (int) (sessionId + session.getOwnershipEpoch())
        + pendingWriteCount
        + (session.arePublishesHeld() ? 1 : 0)
        + acknowledgments.getSize()
        + (qos2 == null ? 0 : qos2.getSize());
  }

  @Override
  public int prefetchState() {
    return pendingWriteCount
        + acknowledgments.getSize()
        + output.prefetchState()
        + (connection.isClosed() ? 1 : 0);
  }

  @Override
  public void onComplete(int token, PublishOutcome outcome) {
    pendingWriteCount--;
    connection.onWriteCompleted(!hasWritesInFlight());
    closeIfFenced(outcome);
    if (connection.isClosed()) {
      return;
    }
    // An acknowledgment that is negative already waits only for releases.
    boolean isRelease =
        acknowledgments.getType(token) == PacketType.PUBCOMP
            || acknowledgments.getReason(token) != SUCCESS;
    if (outcome == PublishOutcome.STREAM_DELETED && !isRelease) {
      // The client resends after it has reconnected, to whichever stream covers the topic then.
      connection.close(CloseCause.STREAM_DELETED);
    } else if (outcome == PublishOutcome.RETAINED_QUOTA_EXCEEDED && !output.isVersion5()) {
      connection.close(CloseCause.RETAINED_QUOTA_EXCEEDED);
    } else {
      if (outcome == PublishOutcome.RETAINED_QUOTA_EXCEEDED) {
        acknowledgments.setReason(token, ReasonCode.QUOTA_EXCEEDED);
      }
      acknowledgments.complete(token);
      context.metrics.acknowledgeStage.startStage(acknowledgments, token);
      sendReadyAcknowledgments();
      if (!isAcknowledgmentWindowFull()) {
        connection.resume(WaitReason.ACKNOWLEDGMENT_WINDOW);
      }
      if (output.isCongested()) {
        connection.updateFlowControl();
      }
    }
  }

  @Override
  public MoveVerdict decideMove(ShardId shard, int packetId, @Nullable Slice topic) {
    if (topic != null && !connection.canPublish(shard.streamId(), topic)) {
      return MoveVerdict.REFUSE;
    }
    if (packetId == NO_PACKET_ID) {
      return MoveVerdict.FOLLOW;
    }
    if (getOrCreateQos2().isShardUsed(shard)) {
      return getOrCreateQos2().movePacketId(packetId);
    }
    if (connection.isClosed() || isDisplaced()) {
      return MoveVerdict.REFUSE;
    }
    getOrCreateQos2().openShardForMove(session, shard);
    return MoveVerdict.WAIT;
  }

  private Publication decodePublication(ByteBuffer packet, int packetBytes) {
    PublishDecoder decoder = context.publishDecoder;
    Publication publication = decoder.decode(output.getVersion(), packet, packetBytes);

    if (decoder.getTopicAlias() != PublishDecoder.NO_TOPIC_ALIAS) {
      if (topicAliases == null) {
        topicAliases = new TopicAliases(context.config.client().topicAliasMaximum());
      }
      topicAliases.apply(decoder.getTopicAlias(), publication);
    }
    if (output.isVersion5() && session.hasNoLocalSubscription()) {
      publication.setProperties(publication.getProperties().withPublisherId(sessionId));
    }
    return publication.setSender(clientKey, keySuffix, session.getOwnershipEpoch());
  }

  private void checkReceiveMaximum(int qos) {
    if (qos > 0 && output.isVersion5()) {
      int qos2Count = qos2 == null ? 0 : qos2.getSize();
      acknowledgments.checkReceiveMaximum(qos, qos2Count, context.config.client().receiveMaximum());
    }
  }

  private WaitReason checkWindows(int qos, int packetBytes) {
    if (qos > 0 && isAcknowledgmentWindowFull()) {
      return WaitReason.ACKNOWLEDGMENT_WINDOW;
    }
    if (!checkOrAwaitFloodTurn()) {
      return WaitReason.PACING;
    }
    if (window == null) {
      if (PublishWindow.countSlots(qos, packetBytes) == 0) {
        return WaitReason.NONE;
      }
      window = new PublishWindow(context, connection, this, this::completeQos0Publish);
    }
    if (!window.checkOrAwaitSlots(qos, packetBytes)) {
      return WaitReason.PUBLISH_WINDOW;
    }
    return isDisplaced() || window.checkOrAwaitPacing() ? WaitReason.NONE : WaitReason.PACING;
  }

  /** A connection that is about to end is not paced, because its successor would fence the rest. */
  private boolean checkOrAwaitFloodTurn() {
    long nowNanos = context.loop.getCycleNanos();
    if (!context.floodPacer.isBucketFull(bucketEmptyNanos, nowNanos)
        || connection.isExemptFromPacing()) {
      return true;
    }
    long delayNanos = context.floodPacer.reserveTurn(nowNanos);
    bucketEmptyNanos = context.floodPacer.computeBucketAfterTurn(nowNanos + delayNanos);
    if (delayNanos > 0) {
      context.metrics.pacedPublishes.increment();
      context.loop.schedule(
          Duration.ofNanos(delayNanos), () -> connection.resume(WaitReason.PACING));
    }
    return delayNanos == 0;
  }

  private boolean isAcknowledgmentWindowFull() {
    return acknowledgments.getSize() >= context.config.client().receiveMaximum();
  }

  private void append(ShardId shard, Publication publication, int packetId) {
    int qos = publication.getQos();
    long nowNanos = context.loop.getCycleNanos();
    publication.setGapNanos(
        lastPublishNanos == NEVER ? Publication.NO_GAP : nowNanos - lastPublishNanos);
    lastPublishNanos = nowNanos;
    // A flood's samples would displace those of the clients that its pacing protects.
    boolean maySample = !context.floodPacer.isPaced(bucketEmptyNanos, nowNanos);
    bucketEmptyNanos = context.floodPacer.chargePublish(bucketEmptyNanos, nowNanos);
    boolean isAppended =
        !publication.getProperties().hasTooManyUserProperties()
            && context.publishClient.publish(
                shard,
                publication,
                // Without QoS 2 state the client fence suffices, and the leader saves a lookup.
                qos2 == null || qos2.getUsedShards().length == 0 ? NO_SESSION : sessionId,
                connectionEpoch,
                qos == 2 && isDurable ? packetId : NO_PACKET_ID,
                qos == 0
                    ? requireNonNull(window).getQos0Listener()
                    : PublishWindow.createListener(context, window, this, maySample),
                qos == 0
                    ? requireNonNull(window).getCurrentSlotCount()
                    : acknowledgments.getNextToken());
    if (!isAppended) {
      refuseOversizedRecord(qos, packetId);
      return;
    }
    context.metrics.countReceivedPublish();
    if (window != null) {
      window.acquireSlots();
    }
    if (qos == 0) {
      pendingQos0Count++;
    } else {
      pendingWriteCount++;
    }
    if (qos == 1) {
      enqueueAcknowledgment(PacketType.PUBACK, packetId, SUCCESS, 1);
    } else if (qos == 2) {
      getOrCreateQos2().holdPacketId(packetId, shard, publication);
      enqueueAcknowledgment(PacketType.PUBREC, packetId, SUCCESS, 1);
    }
  }

  private void completeQos0Publish(PublishOutcome outcome) {
    pendingQos0Count--;
    connection.onWriteCompleted(!hasWritesInFlight());
    if (outcome == PublishOutcome.COMMITTED) {
      return;
    }
    context.metrics.refusedPublishes.increment();
    closeIfFenced(outcome);
    // Closing the connection is the only way to refuse a retained QoS 0 message.
    if (outcome == PublishOutcome.RETAINED_QUOTA_EXCEEDED) {
      connection.close(CloseCause.RETAINED_QUOTA_EXCEEDED);
    }
  }

  private void closeIfFenced(PublishOutcome outcome) {
    if (outcome == PublishOutcome.FENCED) {
      connection.close(CloseCause.PUBLISH_FENCED);
    } else if (outcome == PublishOutcome.OWNERSHIP_EXPIRED || outcome == PublishOutcome.KEY_MOVED) {
      connection.close(CloseCause.SESSION_LOST);
    }
  }

  /** The fault is permanent, so MQTT 5 gets a negative acknowledgment, which ends the retries. */
  private void refuseOversizedRecord(int qos, int packetId) {
    context.metrics.refusedPublishes.increment();
    connection.countRefusedPublish(window == null ? 0 : window.getCurrentSizeKib());
    if (qos == 0 || !output.isVersion5()) {
      throw new ProtocolViolationException(
          ReasonCode.QUOTA_EXCEEDED,
          "message exceeds the maximum record size or user property count");
    }
    PacketType type = qos == 1 ? PacketType.PUBACK : PacketType.PUBREC;
    enqueueAcknowledgment(type, packetId, ReasonCode.QUOTA_EXCEEDED, 0);
  }

  /** MQTT 3.1.1 and QoS 0 have no negative acknowledgment, so there the connection is closed. */
  private WaitReason refuseUnauthorizedPublish(int qos, int packetId) {
    if (context.authenticator != null && !context.authenticator.isUpToDate()) {
      return awaitMetadata();
    }
    if (qos2 != null) {
      qos2.cancelProbe();
    }
    // A user whose password has just changed must resend the message, not drop it.
    connection.checkAccess();
    if (qos == 0 || !output.isVersion5() || connection.isClosed()) {
      connection.close(CloseCause.PUBLISH_NOT_AUTHORIZED);
    } else if (qos == 2 && isDurable) {
      // The first attempt may have been allowed. Its packet id, which the client will use again
      // without PUBREL, would make a shard drop that later message as a duplicate.
      WaitReason releaseWait =
          acknowledgeAfterRelease(PacketType.PUBREC, packetId, ReasonCode.NOT_AUTHORIZED);
      if (releaseWait != WaitReason.NONE) {
        return releaseWait;
      }
    } else {
      PacketType type = qos == 1 ? PacketType.PUBACK : PacketType.PUBREC;
      enqueueAcknowledgment(type, packetId, ReasonCode.NOT_AUTHORIZED, 0);
    }
    context.metrics.unauthorizedPublishes.increment();
    return WaitReason.NONE;
  }

  /** Acknowledges once {@code packetId} is released in every shard that may hold its message. */
  private WaitReason acknowledgeAfterRelease(PacketType type, int packetId, ReasonCode reason) {
    int writeCount =
        getOrCreateQos2().releasePacketId(packetId, this, acknowledgments.getNextToken());
    if (writeCount == InboundQos2.NO_CAPACITY) {
      return WaitReason.BUFFER_CAPACITY;
    }
    pendingWriteCount += writeCount;
    enqueueAcknowledgment(type, packetId, reason, writeCount);
    return WaitReason.NONE;
  }

  private void enqueueAcknowledgment(
      PacketType type, int packetId, ReasonCode reason, int commitCount) {
    if (acknowledgments.getSize() == 0) {
      waitStartNanos = context.loop.getCycleNanos();
    }

    acknowledgments.add(type, packetId, reason, commitCount);
    if (commitCount == 0) {
      sendReadyAcknowledgments();
    }
  }

  private void sendReadyAcknowledgments() {
    int sizeBefore = acknowledgments.getSize();
    while (acknowledgments.isHeadReady()) {
      PacketType type = acknowledgments.getHeadType();
      if (type == PacketType.PUBREC && acknowledgments.getHeadReason() != SUCCESS && qos2 != null) {
        // A negative PUBREC ends the exchange without PUBREL.
        qos2.remove(acknowledgments.getHeadPacketId());
        acknowledgments.copyHeadReasonToDuplicates();
      }
      output.sendAcknowledgment(
          type, acknowledgments.getHeadPacketId(), acknowledgments.getHeadReason());
      context.metrics.acknowledgeStage.finishStage(acknowledgments, acknowledgments.getHeadToken());
      acknowledgments.removeHead();
    }
    if (acknowledgments.getSize() > 0 && acknowledgments.getSize() < sizeBefore) {
      waitStartNanos = context.loop.getCycleNanos();
    }
  }
}
