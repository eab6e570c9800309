package io.onelog.kafka.protocol;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.IncompleteFrame;
import io.onelog.core.net.InputState;
import io.onelog.core.net.RateLimiter;
import io.onelog.security.Permissions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into requests and writes the responses in request order.
 *
 * <p>Consecutive Produce requests run concurrently, up to a count and a total size. Without the
 * size, one producer could fill the queue of held batches, and the retries of refused batches would
 * reorder its records. Any other request runs alone, so it observes the effects of all earlier
 * ones. A frame that may not start yet stays in the receive buffer with reading disabled, which
 * pushes back on the client.
 *
 * <pre>
 * int32 size | int16 apiKey | int16 apiVersion | int32 correlationId | rest of header | body
 * </pre>
 */
final class KafkaConnection implements ConnectionHandler, RequestOrigin {
  private static final int API_VERSION_OFFSET = 2;
  private static final int CORRELATION_ID_OFFSET = 4;
  private static final int MIN_REQUEST_BYTES = 8;
  private static final int WORK_UNITS_PER_REQUEST = 10;
  private static final int RESPONSE_BYTES_PER_WORK_UNIT = 64;

  /** A smaller request has too few fields to be expensive, unless it holds batches. */
  private static final int MIN_EXPENSIVE_REQUEST_BYTES = 8 << 10;

  private final ConnectionAcceptor acceptor;
  private final Connection socket;
  private final String remoteHost;
  private final ConnectionLimits limits;
  private final RateLimiter rateLimiter;
  private final QuotaWait quotaWait;
  private final RequestScheduler scheduler;
  private final ResponseReservation reservation;
  private final ClientAuthentication authentication;
  private final KafkaConnectionState clientState;
  private final Deque<KafkaRequest> startedRequests = new ArrayDeque<>();
  private long lastActivityNanos;
  private long earliestSendNanos;
  private boolean hasUnreadInput;
  private long stalledSinceNanos;
  private long receiveBufferBytes;
  private @Nullable IncompleteFrame incompleteFrame;

  /** Set while the first started request has sent a probe. */
  private @Nullable ClientLivenessProbe probe;

  private long requestBytes;
  private long pipelinedFrameBytes;
  private long chargedBytes;
  private long transientBytes;
  private int suspensionCount;

  /** Set while the connection waits in the {@link #scheduler}. */
  private @Nullable Runnable queuedTurn;

  private boolean hasExpensiveTurn;
  private boolean wasLastRequestExpensive;
  private int largestCheapRequestBytes = MIN_EXPENSIVE_REQUEST_BYTES;
  private boolean paused;
  private boolean nextIsProduce;
  private volatile boolean closed;
  private boolean isSocketClosed;

  KafkaConnection(
      ConnectionAcceptor acceptor,
      Connection socket,
      ConnectionLimits limits,
      @Nullable String site) {
    this.acceptor = acceptor;
    this.socket = socket;
    this.remoteHost = socket.getRemoteAddress().host();
    this.limits = limits;
    this.scheduler = acceptor.getScheduler();
    this.reservation = new ResponseReservation(this, socket, acceptor.getMemory());
    this.quotaWait = new QuotaWait(this, acceptor, limits.maxRequestFields());
    this.authentication = acceptor.createAuthentication(this, socket);
    this.lastActivityNanos = acceptor.getMonotonicNanos();
    this.clientState = acceptor.createClientState(site);
    this.rateLimiter =
        new RateLimiter(acceptor.getRateLimiting(), lastActivityNanos, this::resumeIfPossible);
  }

  @Override
  public void onData(ByteBuffer data) {
    authentication.startIfNeeded();
    int startPosition = data.position();
    if (!hasUnreadInput) {
      earliestSendNanos = lastActivityNanos;
    }
    startRequests(data);
    hasUnreadInput = data.hasRemaining();
    IncompleteFrame previous = data.position() == startPosition ? incompleteFrame : null;
    incompleteFrame =
        IncompleteFrame.recordProgress(previous, data.remaining(), getLoop().getCycleNanos());
    updateMemory();
  }

  private void startRequests(ByteBuffer data) {
    while (!closed && data.remaining() >= Integer.BYTES) {
      int size = data.getInt(data.position());
      int minBytes = authentication.expectsRawFrame() ? Short.BYTES : MIN_REQUEST_BYTES;
      int maxBytes =
          authentication.getPermissions() == null
              ? ClientAuthentication.MAX_REQUEST_BYTES
              : limits.maxRequestBytes();
      if (size < minBytes || size > maxBytes) {
        close(
            size < minBytes
                ? KafkaCloseReason.MALFORMED_REQUEST
                : KafkaCloseReason.OVERSIZED_REQUEST,
            "size=" + size + ", maxRequestBytes=" + maxBytes);
        return;
      }
      int frameStart = data.position() + Integer.BYTES;
      if (data.limit() - frameStart < size) {
        if (!paused) {
          quotaWait.admitFrameStart(data.slice(frameStart, data.limit() - frameStart), size);
        }
        return;
      }
      nextIsProduce = data.getShort(frameStart) == ApiKeys.PRODUCE.id;
      if (!canStartNextRequest()) {
        pauseReading();
        return;
      }
      if (!quotaWait.admitRequest(data.slice(frameStart, size))) {
        return;
      }
      if (scheduler.isPacingExpensiveWork() && !hasExpensiveTurn && mayBeExpensive(size)) {
        awaitTurn(true, () -> hasExpensiveTurn = true);
        return;
      }
      hasExpensiveTurn = false;
      quotaWait.consumeAdmission();
      data.position(frameStart + size);
      if (authentication.expectsRawFrame()) {
        authentication.handleRawFrame(data.slice(frameStart, size));
      } else {
        startRequest(data.slice(frameStart, size));
      }
      scheduler.getBudget().charge(WORK_UNITS_PER_REQUEST);
      if (scheduler.getBudget().isExhausted() && queuedTurn == null && suspensionCount == 0) {
        awaitTurn(false, () -> {});
      }
    }
  }

  /** Predicts the cost of the next request from its size and from the connection's earlier ones. */
  private boolean mayBeExpensive(int frameBytes) {
    return wasLastRequestExpensive || (!nextIsProduce && frameBytes > largestCheapRequestBytes);
  }

  private void pauseReading() {
    paused = true;
    socket.setReadEnabled(false);
  }

  /** Reading stops at once, so a client's orderly close cannot cancel its last request. */
  void awaitTurn(boolean isExpensive, Runnable task) {
    if (closed) {
      return;
    }
    checkInvariant(queuedTurn == null, "the connection already waits for a turn");
    pauseReading();
    queuedTurn =
        () -> {
          queuedTurn = null;
          task.run();
          resumeIfPossible();
        };
    scheduler.awaitTurn(isExpensive, queuedTurn);
  }

  @Override
  public void addRequestBytes(int addedBytes) {
    requestBytes += addedBytes;
    updateMemory();
  }

  @Override
  public void onInputMemoryChanged(int deltaBytes) {
    receiveBufferBytes += deltaBytes;
    updateMemory();
  }

  @Override
  public int getMaxReadBytes() {
    return quotaWait.getMaxReadBytes();
  }

  @Override
  public void onDrained() {
    measureMemory();
    resumeIfPossible();
  }

  @Override
  public void onClosed() {
    isSocketClosed = true;
    abandonRequests();
    acceptor.removeConnection(this);
  }

  @Override
  public String getRemoteHost() {
    return remoteHost;
  }

  @Override
  public long getEarliestSendNanos() {
    return earliestSendNanos;
  }

  @Override
  public EventLoop getLoop() {
    return acceptor.getLoop();
  }

  @Override
  public KafkaConnectionState getClientState() {
    return clientState;
  }

  ClientAuthentication getAuthentication() {
    return authentication;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  Runnable suspendReading() {
    suspensionCount++;
    if (!closed) {
      pauseReading();
    }
    return this::endSuspension;
  }

  private void endSuspension() {
    suspensionCount--;
    resumeIfPossible();
  }

  void closeIfRevoked() {
    Permissions permissions = authentication.getPermissions();
    if (permissions != null && permissions.isRevoked()) {
      close(KafkaCloseReason.CREDENTIAL_REVOKED, "user=" + permissions.getPrincipal().name());
    }
  }

  @Override
  public int getResponseAllowanceBytes() {
    return acceptor.getMemory().getResponseAllowanceBytes();
  }

  @Override
  public boolean tryReserveResponse(int batchBytes, long nowNanos) {
    return reservation.tryReserve(batchBytes, nowNanos);
  }

  @Override
  public boolean hasOutputInFlight() {
    return !closed && socket.hasOutputInFlight();
  }

  /** Charges the memory that this connection holds now to the node's budget. */
  void measureMemory() {
    if (transientBytes == 0) {
      stalledSinceNanos = acceptor.getMonotonicNanos();
    }
    transientBytes =
        (closed ? 0 : receiveBufferBytes + requestBytes)
            + (isSocketClosed ? 0 : socket.getOutputMemoryBytes());
    transientBytes = Math.max(0, transientBytes - reservation.getBytes());
    long bytes = transientBytes + (closed ? 0 : clientState.getMemoryBytes());
    acceptor.getMemory().addUsage(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  long getFrameGrowingSinceNanos() {
    return IncompleteFrame.getGrowingSinceNanos(
        closed ? null : incompleteFrame, getLoop().getCycleNanos());
  }

  /**
   * Returns the charged bytes times the time since they arose or a request completed, or infinity
   * for the unsent responses of a closed connection.
   */
  double getStalledByteNanos() {
    if (closed && chargedBytes > 0) {
      return Double.POSITIVE_INFINITY;
    }
    double nowNanos = 1.0 + acceptor.getMonotonicNanos();
    return transientBytes * (nowNanos - Math.max(stalledSinceNanos, lastActivityNanos))
        + (chargedBytes - transientBytes) * (nowNanos - lastActivityNanos);
  }

  @Override
  public void writeCompletedResponses() {
    while (!startedRequests.isEmpty() && startedRequests.getFirst().isCompleted()) {
      KafkaRequest request = startedRequests.removeFirst();
      requestBytes -= request.getMemoryBytes();
      pipelinedFrameBytes -= request.getFrameBytes();
      int sentZeroBytes = probe == null ? 0 : ClientLivenessProbe.PROBE_BYTES;
      probe = null;
      try {
        int responseBytes = request.writeResponse(socket, sentZeroBytes);
        wasLastRequestExpensive |=
            scheduler.recordWork(responseBytes / RESPONSE_BYTES_PER_WORK_UNIT);
      } catch (RuntimeException e) { // A value that the request's version cannot represent.
        close(KafkaCloseReason.UNENCODABLE_RESPONSE, e.toString());
      }
      lastActivityNanos = acceptor.getMonotonicNanos();
      reservation.onResponseWritten();
    }
    resumeIfPossible();
    updateMemory();
  }

  @Override
  public boolean isAbandoned() {
    return closed || socket.pollInputState() == InputState.CLOSED;
  }

  @Override
  public void checkAbandoned(Consumer<Boolean> callback) {
    if (probe == null) {
      probe = new ClientLivenessProbe(getLoop(), socket);
    }
    probe.awaitOutcome(callback);
  }

  /** Counts the client's close, whose preceding input is still read. */
  void recordAbandonment(String detail) {
    acceptor.recordClose(socket, KafkaCloseReason.ABANDONED_REQUEST, detail);
  }

  boolean hasStartedRequests() {
    return !startedRequests.isEmpty();
  }

  boolean hasOneStartedRequest() {
    return startedRequests.size() == 1;
  }

  void closeIfIdle(long nowNanos, Duration idleTimeout) {
    if (startedRequests.isEmpty() && nowNanos - lastActivityNanos > idleTimeout.toNanos()) {
      close(KafkaCloseReason.IDLE_TIMEOUT, "idleTimeout=" + idleTimeout);
    }
  }

  @Override
  public void close(KafkaCloseReason reason, String detail) {
    if (!closed) {
      acceptor.recordClose(socket, reason, detail);
      close();
    }
    if (reason == KafkaCloseReason.MEMORY_LIMIT) {
      socket.abort();
      isSocketClosed = true;
      measureMemory();
    }
  }

  void close() {
    abandonRequests();
    socket.close();
  }

  /** The limit is enforced in later tasks, because a close cancels other requests. */
  void updateMemory() {
    measureMemory();
    acceptor.getMemory().checkLimit(getLoop());
  }

  private void abandonRequests() {
    closed = true;
    reservation.release();
    if (queuedTurn != null) {
      scheduler.cancelTurn(queuedTurn);
    }
    measureMemory();
    while (!startedRequests.isEmpty()) {
      startedRequests.removeFirst().notifyClosed();
    }
  }

  private boolean canStartNextRequest() {
    if (rateLimiter.checkThrottled()
        || suspensionCount > 0
        || queuedTurn != null
        || authentication.isRawFramePending()
        || socket.getQueuedBytes() > limits.maxQueuedResponseBytes()) {
      return false;
    }
    return startedRequests.isEmpty()
        || (nextIsProduce
            && startedRequests.getLast().allowsPipelining()
            && startedRequests.size() < limits.maxPipelinedProduces()
            && pipelinedFrameBytes < limits.maxRequestBytes());
  }

  private void resumeIfPossible() {
    if (paused && !closed && canStartNextRequest()) {
      paused = false;
      socket.setReadEnabled(true);
    }
  }

  private void startRequest(ByteBuffer frame) {
    reservation.release();
    short apiId = frame.getShort(0);
    short version = frame.getShort(API_VERSION_OFFSET);
    rateLimiter.countPacket(
        apiId == ApiKeys.PRODUCE.id || apiId == ApiKeys.FETCH.id, frame.remaining());
    if (!authentication.admitRequest(apiId)) {
      close(KafkaCloseReason.UNAUTHENTICATED_REQUEST, "apiKey=" + apiId);
      return;
    }
    ApiRegistry.Api<?> api = acceptor.getRegistry().findApi(apiId);
    if (api == null || !api.supportsVersion(version)) {
      refuseUnsupported(apiId, version, frame.getInt(CORRELATION_ID_OFFSET));
      return;
    }
    RequestHeaderData header;
    ApiMessage body;
    RequestReader reader = new RequestReader(frame, limits.maxRequestFields());
    try {
      header = new RequestHeaderData(reader, api.key().requestHeaderVersion(version));
      body = reader.readBody(api.key(), version);
    } catch (RuntimeException e) { // The codec reports invalid input as plain RuntimeException.
      close(KafkaCloseReason.MALFORMED_REQUEST, api.key() + " v" + version + ": " + e);
      return;
    } finally {
      scheduler.getBudget().charge(reader.estimateWorkUnits());
      wasLastRequestExpensive = scheduler.recordWork(reader.estimateWorkUnits());
    }
    if (!wasLastRequestExpensive && !nextIsProduce) {
      largestCheapRequestBytes = Math.max(largestCheapRequestBytes, frame.limit());
    }
    // The batches of a Produce request are borrowed; other requests copy their bytes.
    KafkaRequest request =
        new KafkaRequest(
            this,
            header,
            authentication.getPermissions(),
            frame.limit(),
            WORK_UNITS_PER_REQUEST + reader.estimateWorkUnits(),
            reader.estimateObjectBytes() + (nextIsProduce ? 0 : frame.limit()));
    requestBytes += request.getMemoryBytes();
    pipelinedFrameBytes += request.getFrameBytes();
    startedRequests.addLast(request);
    acceptor.recordRequest(api.key());
    acceptor.getRegistry().dispatchRequest(api, request, body);
  }

  private void refuseUnsupported(short apiId, short version, int correlationId) {
    if (apiId == ApiKeys.API_VERSIONS.id) {
      // Every client can parse version 0, and then retries with a version from this response.
      ApiMessage versions = acceptor.getRegistry().describeVersions(Errors.UNSUPPORTED_VERSION);
      ResponseWriter.writeResponse(socket, correlationId, versions, (short) 0, 0);
    } else {
      close(KafkaCloseReason.UNSUPPORTED_REQUEST, "apiKey=" + apiId + ", apiVersion=" + version);
    }
  }
}
