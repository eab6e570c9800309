package io.onelog.kafka.protocol;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.Cancellable;
import io.onelog.security.Permissions;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Suspends one connection while its next request is in the queue of a quota. While the memory of
 * connections is half full, a Produce waits with only its start read, so TCP holds back its client.
 */
final class QuotaWait {
  /** Bounds how long a raised quota or a closed connection goes unnoticed. */
  private static final long RECHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long a Produce with acks=0 may wait before a close of its connection discards it. */
  private static final long ACKS_0_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  private static final int FIRST_COMPACT_PRODUCE_VERSION = 9;

  /** What a Produce that waits in its socket has in memory, besides a TLS record. */
  private static final int FRAME_START_BYTES = 1 << 10;

  /** How long the user's later requests wait for the rest of an admitted frame. */
  private static final Duration FRAME_TIMEOUT = Duration.ofSeconds(1);

  /** From {@code discardableNanos} on, a close by the client discards {@code request}. */
  private record Suspension(
      RequestThrottle.QueuedRequest request,
      long discardableNanos,
      boolean isFrameComplete,
      Runnable resumeCallback) {}

  private final KafkaConnection connection;
  private final ConnectionAcceptor acceptor;
  private final int maxRequestFields;
  private final Runnable onFirstInQueue;
  private @Nullable Suspension suspension;
  private @Nullable Cancellable timer;
  private boolean isAdmitted;

  /** An admitted request that stays first in its queue until its frame is complete. */
  private RequestThrottle.@Nullable QueuedRequest incompleteRequest;

  QuotaWait(KafkaConnection connection, ConnectionAcceptor acceptor, int maxRequestFields) {
    this.connection = connection;
    this.acceptor = acceptor;
    this.maxRequestFields = maxRequestFields;
    this.onFirstInQueue = () -> acceptor.getLoop().execute(this::checkSuspension);
  }

  /**
   * Returns whether the request in {@code frame} may start; otherwise it is offered again later.
   */
  boolean admitRequest(ByteBuffer frame) {
    return admitFrame(frame, frame.limit());
  }

  /** Suspends the connection if the rest of a frame of {@code frameBytes} must stay unread. */
  void admitFrameStart(ByteBuffer frameStart, int frameBytes) {
    if (frameStart.limit() >= FRAME_START_BYTES / 2
        && frameStart.getShort(0) == ApiKeys.PRODUCE.id
        && isReadLimited()) {
      admitFrame(frameStart, frameBytes);
    }
  }

  int getMaxReadBytes() {
    return isReadLimited() ? FRAME_START_BYTES : Integer.MAX_VALUE;
  }

  private boolean isReadLimited() {
    Permissions permissions = connection.getAuthentication().getPermissions();
    return !isAdmitted
        && permissions != null
        && acceptor.getMemory().isHalfFull()
        && acceptor
            .getRegistry()
            .getThrottle()
            .mustWait(permissions, ApiKeys.PRODUCE.id, acceptor.getMonotonicNanos());
  }

  private boolean admitFrame(ByteBuffer frame, int frameBytes) {
    Permissions permissions = connection.getAuthentication().getPermissions();
    if (isAdmitted || permissions == null) {
      return true;
    }
    long nowNanos = acceptor.getMonotonicNanos();
    RequestThrottle throttle = acceptor.getRegistry().getThrottle();
    RequestThrottle.QueuedRequest request =
        throttle.enqueueRequest(
            permissions, frame.getShort(0), frameBytes, nowNanos, onFirstInQueue);
    if (request == null) {
      return true;
    }
    acceptor.countQuotaDelay();
    // A client that closes without its response has timed out, and sends the request again.
    long discardableNanos = nowNanos + (expectsResponse(frame) ? 0 : ACKS_0_TIMEOUT_NANOS);
    suspension =
        new Suspension(
            request, discardableNanos, frame.limit() == frameBytes, connection.suspendReading());
    scheduleCheck(request.computeDelayNanos(nowNanos));
    return false;
  }

  /** Must be called when the admitted request starts. */
  void consumeAdmission() {
    isAdmitted = false;
    releaseIncompleteRequest();
  }

  private void releaseIncompleteRequest() {
    if (incompleteRequest != null) {
      requireNonNull(timer).cancel();
      leaveQueue(incompleteRequest);
      incompleteRequest = null;
    }
  }

  /** This follows the task that starts the request, so the successor sees a Produce's charge. */
  private void leaveQueue(RequestThrottle.QueuedRequest request) {
    acceptor.getLoop().execute(request::leaveQueue);
  }

  private void scheduleCheck(long delayNanos) {
    if (timer != null) {
      timer.cancel();
    }
    Duration delay = Duration.ofNanos(Math.min(delayNanos, RECHECK_INTERVAL_NANOS));
    timer = acceptor.getLoop().schedule(delay, this::checkSuspension);
  }

  private void checkSuspension() {
    Suspension current = suspension;
    if (current == null) {
      return;
    }
    long nowNanos = acceptor.getMonotonicNanos();
    if (nowNanos >= current.discardableNanos() && connection.isAbandoned()) {
      connection.close(KafkaCloseReason.ABANDONED_REQUEST, "a request waits for a quota");
    }
    long delayNanos = connection.isClosed() ? 0 : current.request().computeDelayNanos(nowNanos);
    if (delayNanos > 0) {
      scheduleCheck(delayNanos);
      return;
    }
    suspension = null;
    isAdmitted = true;
    current.resumeCallback().run();
    if (current.isFrameComplete() || connection.isClosed()) {
      leaveQueue(current.request());
    } else {
      incompleteRequest = current.request();
      timer = acceptor.getLoop().schedule(FRAME_TIMEOUT, this::releaseIncompleteRequest);
    }
  }

  private boolean expectsResponse(ByteBuffer frame) {
    if (frame.getShort(0) != ApiKeys.PRODUCE.id) {
      return true;
    }
    try {
      RequestReader reader = new RequestReader(frame, maxRequestFields);
      short headerVersion = ApiKeys.PRODUCE.requestHeaderVersion(frame.getShort(Short.BYTES));
      boolean isCompact =
          new RequestHeaderData(reader, headerVersion).requestApiVersion()
              >= FIRST_COMPACT_PRODUCE_VERSION;
      // The frame may be incomplete. A producer with a transactional id awaits responses.
      int idLength = isCompact ? reader.readUnsignedVarint() - 1 : reader.readShort();
      return idLength >= 0 || reader.readShort() != 0;
    } catch (RuntimeException _) { // KafkaConnection reports a malformed request when it starts.
      return true;
    }
  }
}
