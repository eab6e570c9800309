package io.onelog.stream.client;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.Cancellable;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.protocol.SequenceList;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteFrameBatcher;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one writer's operations to one shard with go-back-N. The leader accepts sequences only
 * in order, so after any fault the channel resends from its oldest operation. After a refusal or a
 * timeout the window shrinks to that one operation, and doubles with each commit, so that retries
 * do not add to an overload.
 */
final class Channel extends OperationQueue {
  /** With no more unanswered operations than this, a channel sends every new one at once. */
  private static final int PIPELINE_OPERATION_COUNT = 32;

  private static final int BATCHES_PER_ROUND_TRIP = 4;

  /** A committed result whose first operation cannot follow its key yet. */
  private record DeferredResult(long endSequence, RejectionList rejections, long sinceNanos) {}

  private final WriteDispatcher dispatcher;
  private final Writer writer;
  private final int streamId;
  private final int shardIndex;
  private final ChannelClock clock = new ChannelClock();

  /** Null until the shard first has no capacity. */
  private @Nullable Queue<Runnable> capacityWaiters;

  /** Null while it would be empty. */
  private @Nullable RefusedConnections refusedConnections;

  /** Null while the shard has no leader. */
  private @Nullable ChannelPath path;

  private @Nullable DeferredResult deferredResult;

  private boolean isMetadataStale = true;
  private int streamShardCount;
  private int leaderEpoch;
  private long attempt;
  private long publishEndSequence;
  private long cancelledEndSequence;
  private long olderAccessEndSequence;
  private long lastProgressNanos;

  /** The end of the batch whose round trip is being measured, or 0. A resend is not measured. */
  private long timedEndSequence;

  private long timedSinceNanos;
  private long roundTripNanos;
  private long sentEndSequence;
  private int leaderId;
  private int windowBytes;
  private long backoffNanos;
  private @Nullable Cancellable backoffTimer;

  /** Whether the last measured round trip showed no queue. */
  private boolean isUncongested;

  private boolean isQueuedForSend;
  private boolean isClosed;

  Channel(WriteDispatcher dispatcher, Writer writer, OperationStore store, ShardId shard) {
    super(store);
    this.dispatcher = dispatcher;
    this.writer = writer;
    this.streamId = shard.streamId();
    this.shardIndex = shard.index();
  }

  /** Adds the operation that was written since {@link #startOperation}. */
  void finishOperation(PublishListener listener, int token) {
    dispatcher.sendStage.startStage(this, getEndSequence());
    addOperation(listener, token);
    requestSend();
  }

  /** As {@link #finishOperation}, for an operation that needs a timestamp. */
  void finishPublish(PublishListener listener, int token) {
    finishOperation(listener, token);
    publishEndSequence = getEndSequence();
  }

  /** See {@link WriteDispatcher#cancelPublishes}. */
  void cancelPublishes() {
    if (cancelledEndSequence < publishEndSequence) {
      cancelledEndSequence = publishEndSequence;
      markPublishesCancelled();
    }
  }

  void onAccessChanged() {
    olderAccessEndSequence = publishEndSequence;
  }

  boolean hasPublishesUnderOlderAccess() {
    return getFirstSequence() < olderAccessEndSequence;
  }

  ShardId getShard() {
    return new ShardId(streamId, shardIndex);
  }

  /** An empty channel has capacity unless it awaits another's drain, so each waiter is resumed. */
  boolean hasCapacity() {
    return (isEmpty() || writer.allowsGrowth(getSizeBytes()))
        && (!writer.rerouter.hasDrains() || !writer.rerouter.isBlocked(getShard()));
  }

  void addCapacityWaiter(Runnable waiter) {
    if (capacityWaiters == null) {
      capacityWaiters = new ArrayDeque<>(1);
    }
    capacityWaiters.add(waiter);
  }

  private void requestSend() {
    if (!isQueuedForSend) {
      isQueuedForSend = true;
      dispatcher.enqueueForSend(this);
    }
  }

  /** Appends what may be sent now to the dispatcher's frames. */
  void send(ClusterMetadata metadata, long nowNanos) {
    isQueuedForSend = false;
    if (isMetadataStale && !isClosed) {
      applyMetadata(metadata);
    }
    if (deferredResult != null && !isClosed) {
      completeOperations(deferredResult.endSequence(), deferredResult.rejections());
      resumeWaiters();
    }
    if (path == null || !maySend() || !path.trySelectFrame(getSentBytes() > 0, nowNanos)) {
      return;
    }
    if (getSendSequence() < publishEndSequence && dispatcher.getLoop().getClock().isAmbiguous()) {
      backoffTimer = dispatcher.getLoop().schedule(getConfig().maxRetryBackoff(), this::endBackoff);
      return;
    }
    if (getSentBytes() == 0) {
      lastProgressNanos = nowNanos;
    }
    int limitBytes = (int) Math.min(windowBytes, computeShareBytes());
    while (hasUnsentOperation() && getSentBytes() <= limitBytes) {
      int runBytes = measureUnsentRun(Math.min(limitBytes, getConfig().frameBytes()));
      WireWriter output = path.startBatch(runBytes);
      ChannelHeader.writeChannel(output, streamId, shardIndex, writer.getId(), writer.getEpoch());
      clock.writeClock(
          output,
          dispatcher.getLoop().getClock(),
          windowBytes == 0 ? getSendSequence() + 1 : getEndSequence(),
          getEndSequence());
      ShardBatch.writeHeader(
          output,
          attempt,
          metadata.getDeletedStreamCount(),
          getFirstSequence(),
          getSendSequence(),
          refusedConnections == null ? SequenceList.EMPTY : refusedConnections.listEpochs(),
          runBytes);
      boolean isFirstAttempt = getSendSequence() >= sentEndSequence;
      writeUnsentRun(runBytes, output);
      sentEndSequence = Math.max(sentEndSequence, getSendSequence());
      if (timedEndSequence == 0 && isFirstAttempt) {
        timedEndSequence = getSendSequence();
        timedSinceNanos = nowNanos;
      }
      dispatcher.sendStage.finishStage(this, getSendSequence() - 1, dispatcher.roundTripStage);
    }
  }

  private boolean maySend() {
    return !isClosed
        && backoffTimer == null
        && !isEmpty()
        && !isBatchTooSmall()
        && deferredResult == null
        && writer.rerouter.maySend(this);
  }

  /**
   * Returns whether the unsent operations should wait for more, or for the next result. A client
   * that pipelines its publishes would otherwise cause a frame for each read of its socket.
   */
  private boolean isBatchTooSmall() {
    long unansweredCount = getSendSequence() - getFirstSequence();
    long unsentCount = getEndSequence() - getSendSequence();
    return unsentCount * BATCHES_PER_ROUND_TRIP < unansweredCount - PIPELINE_OPERATION_COUNT;
  }

  /**
   * Returns this channel's part of the endpoint's share: in proportion to its backlog, so that one
   * busy shard can use it all, but at least an equal part, so that a stalled shard starves no
   * other.
   */
  private long computeShareBytes() {
    long shareBytes = dispatcher.inFlightLimit.getBytes();
    if (writer.getBufferedBytes() <= shareBytes) {
      return shareBytes;
    }
    // Another leader's delay has lowered the share, and says nothing about an uncongested channel.
    long equallyDividedBytes = isUncongested ? dispatcher.inFlightLimit.getMaxBytes() : shareBytes;
    return Math.max(
        shareBytes * getSizeBytes() / writer.getBufferedBytes(),
        equallyDividedBytes / streamShardCount);
  }

  private void applyMetadata(ClusterMetadata metadata) {
    isMetadataStale = false;
    ShardId shard = getShard();
    StreamInfo stream = metadata.getStoredStream(streamId);
    streamShardCount = stream == null ? 1 : stream.getShardCount();
    ShardInfo info = metadata.getShard(shard);
    // A sealed shard still answers for its packet ids.
    if (info == null && metadata.isStreamDeleted(streamId)) {
      writer.removeChannel(shard);
      close();
      failAll();
    } else if (info == null || !info.hasLeader()) {
      path = null;
    } else if (path == null || info.leaderEpoch() != leaderEpoch) {
      path = dispatcher.createPath(info.leaderId(), shard);
      leaderId = info.leaderId();
      leaderEpoch = info.leaderEpoch();
      restart(ResendReason.LEADER_CHANGE);
    }
  }

  /** Resends everything without a backoff, because the new destination has refused nothing. */
  private void restart(ResendReason reason) {
    rewind(reason);
    windowBytes = getConfig().maxShardBufferBytes();
    resetBackoff();
  }

  void onMetadataChanged(ClusterMetadata metadata) {
    isMetadataStale = true;
    if (!isEmpty() || metadata.isStreamDeleted(streamId)) {
      requestSend();
    }
  }

  void onCommitted(ShardBatchResult result, long nowNanos) {
    if (sentEndSequence == 0) {
      // The result is for a predecessor, which was removed when the stream was deleted.
      return;
    }
    long endSequence = result.getEndSequence();
    checkInvariant(
        endSequence <= getEndSequence(),
        "committed endSequence=%d exceeds submitted endSequence=%d, %s",
        endSequence,
        getEndSequence(),
        this);
    if (endSequence
        <= (deferredResult == null ? getFirstSequence() : deferredResult.endSequence())) {
      return;
    }
    lastProgressNanos = nowNanos;
    dispatcher.roundTripStage.finishStage(this, endSequence - 1);
    windowBytes =
        Math.min(
            getConfig().maxShardBufferBytes(), Math.max(2 * windowBytes, getConfig().frameBytes()));
    resetBackoff();
    if (timedEndSequence != 0 && timedEndSequence <= endSequence) {
      timedEndSequence = 0;
      roundTripNanos = nowNanos - timedSinceNanos;
      isUncongested = dispatcher.inFlightLimit.recordRoundTrip(leaderId, roundTripNanos);
    }
    dispatcher.inFlightLimit.updateMeanRoundTrip(roundTripNanos);
    int previousSentBytes = getSentBytes();
    completeOperations(endSequence, result.getRejections());
    dispatcher.inFlightLimit.recordCommit(leaderId, previousSentBytes - getSentBytes(), nowNanos);
    resume();
  }

  /** Resumes the waiters for capacity, and the sending. */
  void resume() {
    resumeWaiters();
    if (hasUnsentOperation()) {
      requestSend();
    }
  }

  private void resumeWaiters() {
    writer.resumeCapacityWaiters();
    while (capacityWaiters != null && !capacityWaiters.isEmpty() && hasCapacity()) {
      capacityWaiters.remove().run();
    }
  }

  private void completeOperations(long endSequence, RejectionList rejections) {
    DeferredResult previous = deferredResult;
    deferredResult = null;
    while (!isClosed && getFirstSequence() < endSequence) {
      PublishOutcome outcome = PublishOutcome.fromStatus(rejections.getStatus(getFirstSequence()));
      MoveVerdict verdict =
          outcome == PublishOutcome.KEY_MOVED ? tryMoveFirst() : MoveVerdict.REFUSE;
      if (verdict == MoveVerdict.FOLLOW) {
        continue;
      }
      if (verdict == MoveVerdict.WAIT && tryDeferResult(endSequence, rejections, previous)) {
        break;
      }
      if (outcome == PublishOutcome.OWNERSHIP_EXPIRED
          || (outcome == PublishOutcome.KEY_MOVED && !writer.isSessionShard())
          || (outcome == PublishOutcome.FENCED && getFirstType().isPublish())) {
        if (refusedConnections == null) {
          refusedConnections = new RefusedConnections();
        }
        refusedConnections.addConnection(
            readFirstOperation().getConnectionEpoch(), getEndSequence());
      }
      completeFirst(outcome);
    }
    if (refusedConnections != null) {
      refusedConnections.removeCompleted(getFirstSequence());
      refusedConnections = refusedConnections.isEmpty() ? null : refusedConnections;
    }
    writer.rerouter.finishDrains();
  }

  /** Moves the oldest operation, unless that would leave a hole in its connection's publishes. */
  private MoveVerdict tryMoveFirst() {
    WriteOperation publish = readFirstOperation();
    if (refusedConnections != null
        && refusedConnections.containsConnection(publish.getConnectionEpoch())) {
      return MoveVerdict.REFUSE;
    }
    ChannelRerouter.Move move = writer.rerouter.findMove(this, publish);
    MoveVerdict verdict =
        move == null
            ? MoveVerdict.WAIT
            : getFirstListener()
                .decideMove(move.target().getShard(), publish.getPacketId(), move.topic());
    if (move != null && verdict == MoveVerdict.FOLLOW) {
      Channel target = move.target();
      boolean hasOlderAccess = hasPublishesUnderOlderAccess();
      moveFirstTo(target, move.body(), writer.getVersionGate());
      target.publishEndSequence = target.getEndSequence();
      if (hasOlderAccess) {
        target.onAccessChanged();
      }
      target.requestSend();
      dispatcher.countResend(ResendReason.KEY_MOVED);
    }
    return verdict;
  }

  /**
   * Returns false once the channel has waited for too long. The publish is then refused, and its
   * device resends it.
   */
  private boolean tryDeferResult(
      long endSequence, RejectionList rejections, @Nullable DeferredResult previous) {
    long nowNanos = dispatcher.getLoop().getMonotonicNanos();
    long sinceNanos = previous == null ? nowNanos : previous.sinceNanos();
    if (nowNanos - sinceNanos >= getConfig().resendTimeout().toNanos()) {
      return false;
    }
    deferredResult = new DeferredResult(endSequence, rejections, sinceNanos);
    cancelBackoffTimer();
    backoffTimer = dispatcher.getLoop().schedule(getConfig().minRetryBackoff(), this::endBackoff);
    return true;
  }

  void onRefused(ShardBatchResult refusal) {
    clock.onRefused(refusal, dispatcher.getLoop().getClock());
    if (refusal.getAttempt() == attempt) {
      retryAfterBackoff(ResendReason.REFUSAL);
    }
  }

  void onDisconnected(Endpoint peer) {
    if (path != null && peer.equals(path.getFrame().getPeer())) {
      retryAfterBackoff(ResendReason.DISCONNECT);
    }
  }

  /** {@code relay} has lost its connection to the node {@code failedLeaderId}. */
  void onRelayDisconnected(Endpoint relay, int failedLeaderId) {
    if (leaderId == failedLeaderId) {
      onDisconnected(relay);
    }
  }

  void onRelayFailed(WriteFrameBatcher.Frame relayFrame) {
    if (path != null
        && path.getFrame().equals(relayFrame)
        && getSentBytes() > 0
        && deferredResult == null) {
      restart(ResendReason.RELAY_FAILURE);
      requestSend();
    }
  }

  /** Resends after a timeout, and returns whether to check again. */
  boolean checkProgress(long nowNanos) {
    if (nowNanos - lastProgressNanos < getConfig().resendTimeout().toNanos()) {
      return true;
    }
    if (isEmpty()) {

      return false;
    }
    retryAfterBackoff(ResendReason.TIMEOUT);
    return true;
  }

  /** Stops all sending and all completions. */
  void close() {
    isClosed = true;
    cancelBackoffTimer();
  }

  @Override
  public String toString() {
    return "shard=" + getShard() + ", writerId=" + writer.getId();
  }

  private void failAll() {
    while (!isEmpty() && !writer.isCancelled()) {
      dispatcher.countDeletedStreamOperation();
      completeFirst(PublishOutcome.STREAM_DELETED);
    }
    writer.rerouter.finishDrains();
    writer.resumeCapacityWaiters();
    while (capacityWaiters != null && !capacityWaiters.isEmpty()) {
      capacityWaiters.remove().run();
    }
  }

  private void retryAfterBackoff(ResendReason reason) {
    if (getSentBytes() == 0 || deferredResult != null) {
      return;
    }
    if (path != null) {
      // By then a cut link is known to be silent.
      long durationNanos = 2 * getConfig().resendTimeout().toNanos();
      path.recordFailure(reason, dispatcher.getLoop().getCycleNanos() + durationNanos);
    }
    rewind(reason);
    windowBytes = 0;
    backoffNanos = Math.max(2 * backoffNanos, getConfig().minRetryBackoff().toNanos());
    backoffNanos = Math.min(backoffNanos, getConfig().maxRetryBackoff().toNanos());
    backoffTimer = dispatcher.getLoop().schedule(Duration.ofNanos(backoffNanos), this::endBackoff);
  }

  private void endBackoff() {
    backoffTimer = null;
    requestSend();
  }

  private void rewind(ResendReason reason) {
    if (getSentBytes() > 0) {
      dispatcher.countResend(reason);
      markAllUnsent();
      timedEndSequence = 0;
      attempt++;
    }
  }

  private void resetBackoff() {
    backoffNanos = 0;
    cancelBackoffTimer();
  }

  private void cancelBackoffTimer() {
    if (backoffTimer != null) {
      backoffTimer.cancel();
      backoffTimer = null;
    }
  }

  private PublishConfig getConfig() {
    return dispatcher.getConfig();
  }
}
