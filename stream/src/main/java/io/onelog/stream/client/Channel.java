package io.onelog.stream.client;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.Cancellable;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.protocol.ChannelId;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteOperationType;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one writer's operations to one shard with go-back-N. The leader accepts sequences only
 * in order, so after any fault the channel resends from its oldest operation. After a refusal or a
 * timeout the window shrinks to that one operation, and doubles with each commit, so that retries
 * do not add to an overload.
 */
final class Channel {
  private final WriteDispatcher dispatcher;
  private final Writer writer;
  private final ShardId shard;
  private final OperationBuffer buffer = new OperationBuffer();
  private final ArrayDeque<Runnable> capacityWaiters = new ArrayDeque<>(0);

  private @Nullable Endpoint leader;
  private int leaderEpoch;
  private long attempt;
  private long sendSequence;
  private long lastProgressNanos;
  private int windowBytes;
  private Duration backoff = Duration.ZERO;
  private @Nullable Cancellable backoffTimer;
  private boolean isQueuedForSend;
  private boolean isClosed;

  Channel(WriteDispatcher dispatcher, Writer writer, ShardId shard) {
    this.dispatcher = dispatcher;
    this.writer = writer;
    this.shard = shard;
  }

  WireWriter startOperation() {
    return buffer.startOperation();
  }

  /** Adds the operation that was written since {@link #startOperation}. */
  void finishOperation(PublishListener listener, int token) {
    int previousBytes = buffer.getSizeBytes();
    dispatcher.sendStage.startStage(this, buffer.getEndSequence());
    buffer.finishOperation(listener, token);
    writer.addBufferedBytes(buffer.getSizeBytes() - previousBytes);
    requestSend();
  }

  /** An empty channel has capacity, so a waiter is always followed by a completion. */
  boolean hasCapacity() {
    return buffer.isEmpty() || writer.allowsGrowth(buffer.getSizeBytes());
  }

  void addCapacityWaiter(Runnable waiter) {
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
    if (metadata.isStreamDeleted(shard.streamId()) && !isClosed) {
      writer.removeChannel(shard);
      close();
      failAll();
      return;
    }
    followLeader(metadata.getShard(shard));
    if (isClosed || leader == null || backoffTimer != null || buffer.isEmpty()) {
      return;
    }
    long firstSequence = buffer.getFirstSequence();
    if (sendSequence == firstSequence) {
      lastProgressNanos = nowNanos;
    }
    ChannelId id = new ChannelId(shard, writer.getId(), writer.getEpoch());
    int limitBytes = (int) Math.min(windowBytes, computeShareBytes(metadata));
    int runBytes = Math.min(limitBytes, getConfig().frameBytes());
    while (sendSequence < buffer.getEndSequence()
        && buffer.getBytesBefore(sendSequence) <= limitBytes) {
      long end = buffer.findRunEnd(sendSequence, runBytes);
      new ShardBatch(id, attempt, firstSequence, sendSequence, buffer.sliceRun(sendSequence, end))
          .write(dispatcher.startShardBatch(leader));
      sendSequence = end;
      dispatcher.sendStage.finishStage(this, end - 1, dispatcher.roundTripStage);
    }
  }

  /**
   * Returns this channel's part of the endpoint's share: in proportion to its backlog, so that one
   * busy shard can use it all, but at least an equal part, so that a stalled shard starves no
   * other.
   */
  private long computeShareBytes(ClusterMetadata metadata) {
    long shareBytes = dispatcher.getInFlightShareBytes();
    StreamInfo stream = metadata.getStream(shard.streamId());
    return Math.max(
        shareBytes * buffer.getSizeBytes() / writer.getBufferedBytes(),
        shareBytes / (stream == null ? 1 : stream.getShardCount()));
  }

  private void followLeader(@Nullable ShardInfo info) {
    if (info == null || !info.hasLeader()) {
      leader = null;
    } else if (leader == null || info.leaderEpoch() != leaderEpoch) {
      leader = dispatcher.getShardEndpoint(info.leaderId(), shard);
      leaderEpoch = info.leaderEpoch();
      rewind(ResendReason.LEADER_CHANGE);
      windowBytes = getConfig().maxShardBufferBytes();
      resetBackoff();
    }
  }

  void onMetadataChanged(ClusterMetadata metadata) {
    if (!buffer.isEmpty() || metadata.isStreamDeleted(shard.streamId())) {
      requestSend();
    }
  }

  void onCommitted(ShardBatchResult.Committed result) {
    checkInvariant(
        result.endSequence() <= buffer.getEndSequence(),
        "committed endSequence=%d exceeds submitted endSequence=%d, channel=%s",
        result.endSequence(),
        buffer.getEndSequence(),
        result.channel());
    if (result.endSequence() <= buffer.getFirstSequence()) {
      return;
    }
    lastProgressNanos = dispatcher.getLoop().getMonotonicNanos();
    dispatcher.roundTripStage.finishStage(this, result.endSequence() - 1);
    sendSequence = Math.max(sendSequence, result.endSequence());
    windowBytes =
        Math.min(
            getConfig().maxShardBufferBytes(), Math.max(2 * windowBytes, getConfig().frameBytes()));
    resetBackoff();
    while (!isClosed && buffer.getFirstSequence() < result.endSequence()) {
      completeFirst(getOutcome(result, buffer.getFirstSequence()));
    }
    while (!capacityWaiters.isEmpty() && hasCapacity()) {
      capacityWaiters.remove().run();
    }
    if (sendSequence < buffer.getEndSequence()) {
      requestSend();
    }
  }

  private PublishOutcome getOutcome(ShardBatchResult.Committed result, long sequence) {
    if (result.refused().contains(sequence)) {
      if (result.fenced().contains(sequence)) {
        return PublishOutcome.OWNERSHIP_EXPIRED;
      }
      WriteOperationType type =
          WriteOperationType.fromCode(buffer.sliceRun(sequence, sequence + 1).get());
      return type == WriteOperationType.PROBE
          ? PublishOutcome.PACKET_ID_HELD
          : PublishOutcome.RETAINED_QUOTA_EXCEEDED;
    }
    return result.fenced().contains(sequence) ? PublishOutcome.FENCED : PublishOutcome.COMMITTED;
  }

  void onRefused(long refusedAttempt) {
    if (refusedAttempt == attempt) {
      retryAfterBackoff(ResendReason.REFUSAL);
    }
  }

  void onDisconnected(Endpoint peer) {
    if (peer.equals(leader)) {
      retryAfterBackoff(ResendReason.DISCONNECT);
    }
  }

  /** Resends after a timeout, frees an idle buffer, and returns whether to check again. */
  boolean checkProgress(long nowNanos) {
    if (nowNanos - lastProgressNanos < getConfig().resendTimeout().toNanos()) {
      return true;
    }
    if (buffer.isEmpty()) {
      buffer.shrink();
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

  private void failAll() {
    while (!buffer.isEmpty() && !writer.isCancelled()) {
      dispatcher.countDeletedStreamOperation();
      completeFirst(PublishOutcome.STREAM_DELETED);
    }
    while (!capacityWaiters.isEmpty()) {
      capacityWaiters.remove().run();
    }
  }

  private void completeFirst(PublishOutcome outcome) {
    writer.addBufferedBytes(-buffer.getBytesBefore(buffer.getFirstSequence() + 1));
    buffer.completeFirst(outcome);
  }

  private void retryAfterBackoff(ResendReason reason) {
    if (sendSequence == buffer.getFirstSequence()) {
      return;
    }
    rewind(reason);
    windowBytes = 0;
    backoff = backoff.isZero() ? getConfig().minRetryBackoff() : backoff.multipliedBy(2);
    if (backoff.compareTo(getConfig().maxRetryBackoff()) > 0) {
      backoff = getConfig().maxRetryBackoff();
    }
    backoffTimer = dispatcher.getLoop().schedule(backoff, this::endBackoff);
  }

  private void endBackoff() {
    backoffTimer = null;
    requestSend();
  }

  private void rewind(ResendReason reason) {
    if (sendSequence > buffer.getFirstSequence()) {
      dispatcher.countResend(reason);
      sendSequence = buffer.getFirstSequence();
      attempt++;
    }
  }

  private void resetBackoff() {
    backoff = Duration.ZERO;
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
