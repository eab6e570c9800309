package io.onelog.kafka.protocol;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.security.Authorizer;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * A request that has been started and the means to complete it. Its guard and handler run on the
 * connection's loop, unless it has been moved to the main loop. The methods for scheduling and
 * memory are for the connection's loop only.
 */
public final class KafkaRequest {
  /** A smaller batch takes no more than a connection's other buffers. */
  private static final int MIN_LARGE_BATCH_BYTES = 64 << 10;

  private final RequestOrigin origin;
  private final RequestHeaderData header;
  private final int frameBytes;
  private final int workUnits;
  private final long earliestSendNanos;

  // Confined to the handler's loop.
  private @Nullable EventLoop otherLoop;
  private @Nullable Permissions permissions;
  private @Nullable Consumer<ApiMessage> responseEditor;
  private @Nullable Consumer<ApiMessage> responseListener;
  private @Nullable Consumer<ApiMessage> responseInterceptor;
  private boolean ended;
  private boolean hasStaleRules;
  private boolean isDenied;

  // Confined to the connection's loop.
  private int memoryBytes;
  private @Nullable ApiMessage response;
  private @Nullable Runnable closeListener;

  private boolean blocksPipeline;
  private boolean completed;

  public KafkaRequest(
      RequestOrigin origin,
      RequestHeaderData header,
      @Nullable Permissions permissions,
      int frameBytes,
      int workUnits,
      int memoryBytes) {
    this.frameBytes = frameBytes;
    this.workUnits = workUnits;
    this.memoryBytes = memoryBytes;
    this.origin = origin;
    this.header = header;
    this.earliestSendNanos = origin.getEarliestSendNanos();
    this.permissions = permissions;
  }

  /** Returns the loop of the guard and the handler. */
  public EventLoop getLoop() {
    return requireNonNullElse(otherLoop, origin.getLoop());
  }

  public RequestOrigin getOrigin() {
    return origin;
  }

  public short getVersion() {
    return header.requestApiVersion();
  }

  public String getClientId() {
    return requireNonNullElse(header.clientId(), "");
  }

  public String getClientHost() {
    return origin.getRemoteHost();
  }

  /**
   * Returns the time of the connection's last response before this request, and those pipelined
   * with it, began to arrive. The network may have delayed the request for the whole time since.
   */
  public long getEarliestSendNanos() {
    return earliestSendNanos;
  }

  public KafkaConnectionState getClientState() {
    return origin.getClientState();
  }

  /** Returns what the client may do. Only ApiVersions and SASL requests come before it is known. */
  public Permissions getPermissions() {
    return requireNonNull(permissions);
  }

  /** Returns whether the listener does not authenticate, so that no rule or quota applies. */
  public boolean isAnonymous() {
    return getPermissions().getPrincipal() instanceof Principal.Anonymous;
  }

  /** Returns the name of the authenticated user, or null if the request is anonymous. */
  public @Nullable String getUserName() {
    return isAnonymous() ? null : getPermissions().getPrincipal().name();
  }

  /** Lets {@code editor} change the response before it is sent. A request has one editor. */
  public <T extends ApiMessage> void editResponse(Class<T> bodyType, Consumer<T> editor) {
    checkInvariant(responseEditor == null, "request has two response editors: %s", header);
    responseEditor = body -> editor.accept(bodyType.cast(body));
  }

  /** Shows {@code listener} the handler's response, before any editor. */
  void setResponseListener(Consumer<ApiMessage> listener) {
    responseListener = listener;
  }

  /**
   * Runs {@code task} in the connection's next turn, unless the connection is closed first. No
   * later request starts meanwhile.
   */
  public void awaitTurn(Runnable task) {
    getConnection().awaitTurn(false, task);
  }

  /** Reads and starts none of the connection's later requests until the result has been run. */
  public Runnable suspendConnection() {
    return getConnection().suspendReading();
  }

  /** Starts no later Produce before this one is completed. The connection is still read. */
  public void blockPipeline() {
    blocksPipeline = true;
  }

  boolean allowsPipelining() {
    return header.requestApiKey() == ApiKeys.PRODUCE.id && !blocksPipeline;
  }

  /** Returns whether the client is connected to another node. */
  public boolean isForwarded() {
    return !(origin instanceof KafkaConnection);
  }

  /** Returns whether the connection has been closed, on any loop. */
  public boolean isClosed() {
    return origin.isClosed();
  }

  /** Changes the memory that is charged to the connection until this request is completed. */
  public void addMemoryBytes(int deltaBytes) {
    if (!completed) {
      memoryBytes += deltaBytes;
      origin.addRequestBytes(deltaBytes);
    }
  }

  /** Returns the size of a response that the node's memory budget can afford, on any loop. */
  public int getResponseAllowanceBytes() {
    return origin.getResponseAllowanceBytes();
  }

  /** Returns whether {@code batchBytes} may be sent without a reservation, on any loop. */
  public boolean fitsResponseAllowance(int batchBytes) {
    return batchBytes
        <= Math.max(isForwarded() ? 0 : MIN_LARGE_BATCH_BYTES, getResponseAllowanceBytes());
  }

  /**
   * Returns whether it is this request's turn to send one batch above its allowance, on any loop.
   */
  public boolean tryReserveResponse(int batchBytes, long nowNanos) {
    return origin.tryReserveResponse(batchBytes, nowNanos);
  }

  /** Runs {@code listener} if the connection closes before this request is completed. */
  public void setCloseListener(Runnable listener) {
    EventLoop handlerLoop = otherLoop;
    runOnConnectionLoop(
        () -> {
          closeListener = handlerLoop == null ? listener : () -> handlerLoop.execute(listener);
          if (origin.isClosed()) {
            notifyClosed();
          }
        });
  }

  /**
   * Sends {@code body} after the responses to all earlier requests. It must not change afterwards.
   */
  public void respond(ApiMessage body) {
    Consumer<ApiMessage> interceptor = responseInterceptor;
    if (interceptor != null) {
      responseInterceptor = null;
      interceptor.accept(body);
      return;
    }
    if (responseListener != null) {
      responseListener.accept(body);
    }
    if (responseEditor != null) {
      responseEditor.accept(body);
    }
    if (isDenied && hasStaleRules) {
      // Clients give up after an authorization error, but retry after a closed connection.
      closeConnection(KafkaCloseReason.STALE_RULES, "the node does not reach the controller");
    } else {
      completeWith(body);
    }
  }

  /** Makes the next {@link #respond} pass its body to {@code interceptor}, and nothing else. */
  public void interceptResponse(Consumer<ApiMessage> interceptor) {
    responseInterceptor = interceptor;
  }

  /** Returns the response of a completed request, if it has one. */
  public @Nullable ApiMessage getResponse() {
    return response;
  }

  /** Records that the response has an authorization error. */
  public void markDenied() {
    isDenied = true;
  }

  /** Call it just before the guard. */
  void recordRuleFreshness() {
    hasStaleRules = permissions != null && !permissions.isUpToDate();
  }

  /** Completes the request. It gets no response unless {@link #respond} supplied one. */
  public void complete() {
    completeWith(null);
  }

  private void completeWith(@Nullable ApiMessage body) {
    ended = true;
    runOnConnectionLoop(
        () -> {
          checkInvariant(!completed, "request completed twice: %s", header);
          completed = true;
          response = body;
          origin.writeCompletedResponses();
        });
  }

  /** Closes the connection, and so discards the requests that follow this one. */
  public void closeConnection(KafkaCloseReason reason, String detail) {
    ended = true;
    runOnConnectionLoop(() -> origin.close(reason, detail));
  }

  /** As {@link #closeConnection}, on a loop other than the handler's. */
  public void closeFromAnyLoop(KafkaCloseReason reason, String detail) {
    origin.getLoop().execute(() -> origin.close(reason, detail));
  }

  /** As {@link #closeFromAnyLoop}, after the response, unless a later request is in progress. */
  public void closeIdleConnection(KafkaCloseReason reason, String detail) {
    Runnable closer =
        () -> {
          if (!getConnection().hasStartedRequests()) {
            origin.close(reason, detail);
          }
        };
    origin.getLoop().execute(closer);
  }

  /**
   * Tells {@code callback}, on {@code callerLoop}, whether the client's close has reached this
   * host.
   */
  public void checkClosed(EventLoop callerLoop, Consumer<Boolean> callback) {
    Runnable check =
        () -> {
          boolean isClosed = origin.isAbandoned();
          callerLoop.execute(() -> callback.accept(isClosed));
        };
    origin.getLoop().execute(check);
  }

  /**
   * Tells {@code callback}, on {@code callerLoop}, whether the client has closed the connection.
   * That waits for the client's host, so the caller must hold no shared resource. Its response must
   * be the next one, which that of a Produce need not be.
   */
  public void checkAbandoned(EventLoop callerLoop, Consumer<Boolean> callback) {
    Consumer<Boolean> reporter =
        isAbandoned -> callerLoop.execute(() -> callback.accept(isAbandoned));
    Runnable check =
        () -> {
          // The response of a forwarded request may have overtaken this check.
          if (completed) {
            reporter.accept(true);
          } else {
            origin.checkAbandoned(reporter);
          }
        };
    origin.getLoop().execute(check);
  }

  /** Call it on {@code loop}, to which {@code authorizer} is confined, before the guard. */
  void moveToLoop(EventLoop loop, Authorizer authorizer) {
    otherLoop = loop;
    permissions = authorizer.getPermissions(getPermissions().getPrincipal());
  }

  /** Only the APIs that are never forwarded as requests may use it. */
  KafkaConnection getConnection() {
    return (KafkaConnection) origin;
  }

  private void runOnConnectionLoop(Runnable task) {
    if (otherLoop == null) {
      task.run();
    } else {
      origin.getLoop().execute(task);
    }
  }

  int getWorkUnits() {
    return workUnits;
  }

  public int getFrameBytes() {
    return frameBytes;
  }

  int getMemoryBytes() {
    return memoryBytes;
  }

  boolean isCompleted() {
    return completed;
  }

  /** Returns whether the guard has left this request to the handler. */
  boolean isPending() {
    return !ended;
  }

  ClientAuthentication getAuthentication() {
    return getConnection().getAuthentication();
  }

  /** Returns the size of the response without its records. */
  int writeResponse(Connection socket, int sentZeroBytes) {
    return response == null
        ? 0
        : ResponseWriter.writeResponse(
            socket, header.correlationId(), response, getVersion(), sentZeroBytes);
  }

  /** For the origin, once it has closed. */
  public void notifyClosed() {
    if (!completed && closeListener != null) {
      closeListener.run();
    }
  }
}
