package io.onelog.kafka.protocol;

import io.onelog.core.loop.Cancellable;
import io.onelog.security.Permissions;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** Suspends one connection while its next request is in the queue of a quota. */
final class QuotaWait {
  /** Bounds how long a raised quota or a closed connection goes unnoticed. */
  private static final long RECHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long a Produce with acks=0 may wait before a close of its connection discards it. */
  private static final long ACKS_0_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  /** From {@code discardableNanos} on, a close by the client discards {@code request}. */
  private record Suspension(
      RequestThrottle.QueuedRequest request, long discardableNanos, Runnable resumeCallback) {}

  private final KafkaConnection connection;
  private final ConnectionAcceptor acceptor;
  private final int maxRequestFields;
  private final Runnable onFirstInQueue;
  private @Nullable Suspension suspension;
  private @Nullable Cancellable timer;
  private boolean isAdmitted;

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
    Permissions permissions = connection.getAuthentication().getPermissions();
    if (isAdmitted || permissions == null) {
      return true;
    }
    long nowNanos = acceptor.getMonotonicNanos();
    RequestThrottle throttle = acceptor.getRegistry().getThrottle();
    RequestThrottle.QueuedRequest request =
        throttle.enqueueRequest(
            permissions, frame.getShort(0), frame.limit(), nowNanos, onFirstInQueue);
    if (request == null) {
      return true;
    }
    acceptor.countQuotaDelay();
    // A client that closes without its response has timed out, and sends the request again.
    long discardableNanos = nowNanos + (expectsResponse(frame) ? 0 : ACKS_0_TIMEOUT_NANOS);
    suspension = new Suspension(request, discardableNanos, connection.suspendReading());
    scheduleCheck(request.computeDelayNanos(nowNanos));
    return false;
  }

  /** Must be called when the admitted request starts. */
  void consumeAdmission() {
    isAdmitted = false;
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
    // This follows the task that offers the frame again, so the successor sees a Produce's charge.
    acceptor.getLoop().execute(current.request()::leaveQueue);
  }

  private boolean expectsResponse(ByteBuffer frame) {
    if (frame.getShort(0) != ApiKeys.PRODUCE.id) {
      return true;
    }
    try {
      RequestReader reader = new RequestReader(frame, maxRequestFields);
      short headerVersion = ApiKeys.PRODUCE.requestHeaderVersion(frame.getShort(Short.BYTES));
      short version = new RequestHeaderData(reader, headerVersion).requestApiVersion();
      return ((ProduceRequestData) reader.readBody(ApiKeys.PRODUCE, version)).acks() != 0;
    } catch (RuntimeException _) { // KafkaConnection reports a malformed request when it starts.
      return true;
    }
  }
}
