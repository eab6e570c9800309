package io.onelog.session.client;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ShardInfo;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionFrameBatcher;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's connections on one session shard, and its current channel to that shard's leader.
 * While no channel is open, requests are dropped: the connections replay their state on the next.
 */
final class ClientChannel {
  private final int shardIndex;
  private final EventLoop loop;
  private final SessionConfig config;
  private final RequestSender sender;
  private final VersionGate versionGate;
  private final Counter staleConnects;
  private final Counter expiredDeliveries;
  private final LeaderTimeout leaderTimeout;
  private final PendingAttachments pendingAttachments;
  private final ConnectionEpochHistory epochHistory = new ConnectionEpochHistory();

  /** The connections that the shard may know of, until it reports them closed. */
  private final Long2ObjectHashMap<SessionConnection> connections = new Long2ObjectHashMap<>();

  /** The ended connections that have pending publishes. */
  private final Long2ObjectHashMap<SessionConnection> drainingConnections =
      new Long2ObjectHashMap<>();

  private final AdmissionQueue connects;
  private final WaitingConnectReporter waitingConnects;

  /** The reports of lost connections. Each may publish a will, which costs more than a resume. */
  private final AdmissionQueue endReports;

  /** The connections that this channel attaches only with their end reports. */
  private final LongHashSet unattachedConnectionIds = new LongHashSet();

  /** Null while there is no channel. */
  private @Nullable Endpoint leader;

  private int leaderEpoch;
  private int replayedLeaderEpoch;

  /** The latest leader that has committed an entry while it knew of every connection. */
  private int confirmedLeaderEpoch;

  private long channelId;
  private long nextSendSequence;
  private long nextReceiveSequence;
  private long receivedBytes;
  private long ownershipEpoch;
  private int knownNextStreamId;
  private int unansweredHeartbeatCount;

  /** Whether a batch, even an empty one, goes out at the end of this loop cycle. */
  private boolean isFlushDue;

  private List<SessionRequest> requests = new ArrayList<>();
  private long requestBytes;

  ClientChannel(
      int shardIndex,
      EventLoop loop,
      SessionConfig config,
      AdmissionWindow connectWindow,
      AdmissionWindow endWindow,
      RequestSender sender,
      VersionGate versionGate,
      Counter staleConnects,
      Counter expiredDeliveries) {
    this.expiredDeliveries = expiredDeliveries;
    this.staleConnects = staleConnects;
    this.shardIndex = shardIndex;
    this.loop = loop;
    this.config = config;
    pendingAttachments =
        new PendingAttachments(
            loop, config.timeouts().heartbeatInterval(), this::sendRequest, this::confirmOwnership);
    connects = new AdmissionQueue(loop, connectWindow, this::isOpen, this::sendConnect);
    endReports = new AdmissionQueue(loop, endWindow, this::isOpen, this::sendEndReport);
    waitingConnects =
        new WaitingConnectReporter(
            connects::findOldestDueNanos,
            report -> {
              if (versionGate.isActive(ClusterVersion.V4)) {
                sendRequest(report);
              }
            });
    this.sender = sender;
    this.versionGate = versionGate;
    leaderTimeout = new LeaderTimeout(loop.getCycleNanos());
  }

  @Nullable Endpoint getLeader() {
    return leader;
  }

  VersionGate getVersionGate() {
    return versionGate;
  }

  WaitingConnectReporter getWaitingConnects() {
    return waitingConnects;
  }

  int getLeaderEpoch() {
    return leaderEpoch;
  }

  /** Returns an epoch below which every connect was accepted before {@code timeNanos}. */
  long findEpochLimit(long timeNanos) {
    return epochHistory.findEpochLimit(timeNanos);
  }

  /** Returns an epoch that precedes the end of every connection that is not closed yet. */
  long getOwnershipEpoch() {
    return ownershipEpoch;
  }

  /** Returns the value of the latest {@link SessionEvent.StreamsKnown}, or 0. */
  int getKnownNextStreamId() {
    return knownNextStreamId;
  }

  void countStaleConnect() {
    staleConnects.increment();
  }

  void countExpiredDelivery() {
    expiredDeliveries.increment();
  }

  void setDraining(SessionConnection connection, boolean isDraining) {
    if (isDraining) {
      drainingConnections.put(connection.getConnectionId(), connection);
    } else {
      drainingConnections.remove(connection.getConnectionId());
    }
  }

  /** Returns whether the leader has confirmed the current channel. */
  boolean isOpen() {
    return leader != null && nextReceiveSequence > 0;
  }

  /** Replaces the channel by a new one to {@code newLeader}. */
  void open(Endpoint newLeader, int newLeaderEpoch) {
    close();
    if (newLeaderEpoch != leaderEpoch) {
      restartLeaderTimeout();
      connects.onLeaderChanged();
      endReports.onLeaderChanged();
    }
    leader = newLeader;
    leaderEpoch = newLeaderEpoch;
    channelId = loop.getRandom().nextLong();
    requestFlush();
  }

  void close() {
    leader = null;
    nextSendSequence = 0;
    nextReceiveSequence = 0;
    receivedBytes = 0;
    unansweredHeartbeatCount = 0;
    isFlushDue = false;
    requests.clear();
    pendingAttachments.clear();
    unattachedConnectionIds.clear();
    requestBytes = 0;
  }

  /** Counts a heartbeat and returns how many earlier ones are unanswered. */
  int countHeartbeat() {
    return unansweredHeartbeatCount++;
  }

  void restartLeaderTimeout() {
    leaderTimeout.restartTimeout(loop.getCycleNanos());
  }

  /** Counts an interval, and ends the established connections after the {@link LeaderTimeout}. */
  void countSilentInterval(boolean isMetadataUpToDate) {
    if (leaderTimeout.countInterval(loop.getCycleNanos(), isMetadataUpToDate)) {
      connections.values().stream()
          .filter(SessionConnection::isEstablished)
          .toList()
          .forEach(SessionConnection::abandonSession);
    }
  }

  /** Fills element {@code index} of the arrays of {@code heartbeat}. */
  void fillHeartbeat(ChannelHeartbeat heartbeat, int index) {
    heartbeat.shardIndexes()[index] = shardIndex;
    heartbeat.channelIds()[index] = channelId;
    heartbeat.nextSequences()[index] = nextSendSequence;
    heartbeat.ownershipEpochs()[index] =
        isOpen() && !connections.isEmpty() && pendingAttachments.isComplete()
            ? ownershipEpoch
            : Long.MAX_VALUE;
  }

  /**
   * Takes this shard's elements of a heartbeat's reply, and returns false if they end the channel.
   */
  boolean handleHeartbeatReply(long replyChannelId, long nextSequence) {
    restartLeaderTimeout();
    if (leader == null || replyChannelId != channelId) {
      return true;
    }
    unansweredHeartbeatCount = 0;
    // Another channel's element of the heartbeat can cause a batch that precedes the reply.
    return nextSequence != ChannelHeartbeat.UNKNOWN_CHANNEL && nextSequence <= nextReceiveSequence;
  }

  /** Sends or queues the connect of {@code connection}, unless too many are waiting. */
  boolean addConnection(SessionConnection connection, long arrivalNanos) {
    boolean hasCapacity = connects.getWaitingCount() < config.limits().maxWaitingConnects();
    if (hasCapacity && connects.addRequest(connection, arrivalNanos)) {
      waitingConnects.onConnectQueued(arrivalNanos);
    }
    return hasCapacity;
  }

  /**
   * Calls {@link SessionConnection#sendEndReport} in its turn, or at the leader's next event for
   * {@code connection}. To the leader, that is a gateway which has noticed the end later.
   */
  void queueEndReport(SessionConnection connection) {
    endReports.addRequest(connection, loop.getMonotonicNanos());
  }

  /** Sends all queued end reports, and returns whether the end of every connection is answered. */
  boolean flushEndReports() {
    return endReports.flushRequests() && connections.isEmpty();
  }

  /**
   * Takes the queuing delay of a heartbeat, which waits for the leader's loop but for no commit.
   */
  void recordHeartbeatDelay(long queueNanos) {
    boolean isLeaderPrompt = queueNanos <= AdmissionWindow.MAX_QUEUE_NANOS;
    connects.endMeasurement(isLeaderPrompt);
    endReports.endMeasurement(isLeaderPrompt);
  }

  /** Call it once per heartbeat interval. */
  void checkConnectProgress() {
    connects.checkProgress();
  }

  /** Forgets {@code connection} and returns true if the shard has never been told of it. */
  boolean cancelUnsentConnect(SessionConnection connection) {
    connects.cancelWaitingRequest(connection);
    return !connections.containsKey(connection.getConnectionId());
  }

  /** Replays {@code connection} on later channels, until its next {@link SessionEvent.Closed}. */
  void retainConnection(SessionConnection connection) {
    connections.put(connection.getConnectionId(), connection);
  }

  void sendRequest(SessionRequest request) {
    if (isOpen()) {
      pendingAttachments.attachConnection(request.connectionId());
      requestFlush();
      addRequest(request);
    }
  }

  /** Sends {@code request} with the channel's next batch, or after a fraction of a tick. */
  void sendDeferredRequest(SessionRequest request) {
    if (isOpen()) {
      pendingAttachments.attachConnection(request.connectionId());
      if (requests.isEmpty()) {
        sender.requestDeferredFlush(this);
      }
      addRequest(request);
    }
  }

  /** Ends the deferral of the requests so far. */
  void expediteRequests() {
    if (!requests.isEmpty()) {
      requestFlush();
    }
  }

  /** Hands the pending requests to the sender, if there is anything to send. */
  void flushBatch() {
    if (leader == null || (requests.isEmpty() && !isFlushDue)) {
      return;
    }
    sender.addBatch(
        leader,
        new GatewayFrame.RequestBatch(
            shardIndex,
            leaderEpoch,
            channelId,
            nextSendSequence++,
            receivedBytes,
            loop.getMonotonicNanos(),
            requests),
        requestBytes);
    requests = new ArrayList<>();
    requestBytes = 0;
    isFlushDue = false;
  }

  /** Processes {@code batch}, and returns false if it ends the current channel. */
  boolean handleBatch(ShardFrame.EventBatch batch) {
    restartLeaderTimeout();
    if (leader == null || batch.channelId() != channelId) {
      return true;
    }
    if (batch.sequence() != nextReceiveSequence++) {
      return false;
    }
    unansweredHeartbeatCount = 0;
    epochHistory.recordNextEpoch(batch.nextConnectionEpoch(), loop.getMonotonicNanos());
    if (batch.sequence() == 0) {
      replayConnections(batch.events().contains(new SessionEvent.ConnectionsEnded()));
    }
    batch.events().forEach(this::handleEvent);
    if (batch.sentBytes() != receivedBytes) {
      // Every batch reports the new value. Acknowledgments usually cause one soon enough.
      long step = ShardFrame.computeWindowStep(config.limits().channelWindowBytes());
      if (batch.sentBytes() / step != receivedBytes / step) {
        requestFlush();
      }
      receivedBytes = batch.sentBytes();
    }
    endReports.admitWaitingRequests();
    connects.admitWaitingRequests();
    return true;
  }

  private void requestFlush() {
    if (!isFlushDue) {
      isFlushDue = true;
      sender.requestPacedFlush(this);
    }
  }

  private void addRequest(SessionRequest request) {
    requests.add(request);
    if (isFlushDue
        && sender.isPaced()
        && requests.size() == ChannelHeartbeat.MAX_PACED_BATCH_SIZE) {
      sender.requestFlush(this);
    }
    requestBytes += MessageSizes.estimateBytes(request);
    if (requestBytes >= SessionFrameBatcher.TARGET_FRAME_BYTES) {
      flushBatch();
    }
  }

  private void handleEvent(SessionEvent event) {
    if (event instanceof SessionEvent.OwnershipConfirmed confirmed) {
      ownershipEpoch = Math.max(ownershipEpoch, confirmed.epoch());
      confirmedLeaderEpoch = leaderEpoch;
      return;
    }
    if (event instanceof SessionEvent.StreamsKnown known) {
      knownNextStreamId = known.nextStreamId();
      return;
    }
    if (event instanceof SessionEvent.IdleContinued answer) {
      pendingAttachments.handleAnswer(answer.isAccepted());
      return;
    }
    SessionConnection connection = connections.get(event.connectionId());
    boolean isEndReportQueued = connection != null && connection.isEndReportQueued();
    if (connection != null && isEndReportQueued) {
      endReports.expediteRequest(connection);
    }
    if (event instanceof SessionEvent.RequestAttach) {
      pendingAttachments.attachConnection(event.connectionId());
      return;
    }
    if (connection == null) {
      connection = drainingConnections.get(event.connectionId());
    }
    if (connection == null) {
      if (event instanceof SessionEvent.QueryDrain query) {
        sendRequest(new SessionRequest.Drain(query.connectionId(), query.clientId(), true));
      }
      return;
    }
    if (event instanceof SessionEvent.ConnectHeld held) {
      connects.onRequestHeld(connection, held.awaitsStream());
      return;
    }
    if (event instanceof SessionEvent.Closed) {
      endReports.completeRequest(connection, !isEndReportQueued);
      connections.remove(event.connectionId());
      pendingAttachments.removeConnection(event.connectionId());
    }
    connection.handleEvent(event);
    if (event instanceof SessionEvent.Closed
        || (event instanceof SessionEvent.Connected && connection.isEstablished())) {
      connects.completeRequest(connection, connection.isEstablished());
    }
  }

  /** Established connections go first, so that a connect finds the connection that it replaces. */
  private void replayConnections(boolean hasLeaderEndedAll) {
    waitingConnects.refreshReport();
    // Only a new leader requests the connections that it needs.
    boolean mayDefer =
        replayedLeaderEpoch != leaderEpoch && versionGate.isActive(ClusterVersion.V3);
    replayedLeaderEpoch = leaderEpoch;
    drainingConnections.values().forEach(SessionConnection::reportPendingPublishes);
    for (SessionConnection connection : connections.values()) {
      if (hasLeaderEndedAll && connection.isEndReportQueued()) {
        // The leader has ended this connection already, and needs nothing from it soon.
        unattachedConnectionIds.add(connection.getConnectionId());
      } else if (connection.isEstablished() && mayDefer && connection.isIdle()) {
        pendingAttachments.addConnection(connection);
      } else if (connection.isEstablished()) {
        connection.replayRequests();
      }
    }
    pendingAttachments.scheduleCompletion(
        leaderEpoch / ShardInfo.LOSS_EPOCH_STEP
            != confirmedLeaderEpoch / ShardInfo.LOSS_EPOCH_STEP);
    endReports.admitWaitingRequests();
    connects.listAdmittedConnections().forEach(SessionConnection::replayRequests);

    confirmOwnership();
  }

  /**
   * The answer covers every connection without a Closed event, so the leader must know all first.
   */
  private void confirmOwnership() {
    if (!connections.isEmpty() && pendingAttachments.isComplete()) {
      sendRequest(new SessionRequest.ConfirmOwnership());
    }
  }

  private void sendEndReport(SessionConnection connection) {
    if (unattachedConnectionIds.remove(connection.getConnectionId())) {
      connection.replayPosition();
    }
    connection.sendEndReport();
  }

  private void sendConnect(SessionConnection connection) {
    retainConnection(connection);
    connection.replayRequests();
  }
}
