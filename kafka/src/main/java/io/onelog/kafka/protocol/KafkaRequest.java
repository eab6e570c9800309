package io.onelog.kafka.protocol;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.net.Connection;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** A request that has been started and the means to complete it. */
public final class KafkaRequest {
  private final KafkaConnection connection;
  private final RequestHeaderData header;
  private final int frameBytes;
  private int memoryBytes;
  private @Nullable ApiMessage response;
  private @Nullable Runnable closeListener;
  private @Nullable Consumer<ApiMessage> responseEditor;
  private @Nullable Consumer<ApiMessage> responseListener;
  private boolean completed;

  KafkaRequest(
      KafkaConnection connection, RequestHeaderData header, int frameBytes, int memoryBytes) {
    this.frameBytes = frameBytes;
    this.memoryBytes = memoryBytes;
    this.connection = connection;
    this.header = header;
  }

  public short getVersion() {
    return header.requestApiVersion();
  }

  public String getClientId() {
    return requireNonNullElse(header.clientId(), "");
  }

  public String getClientHost() {
    return connection.getRemoteHost();
  }

  public KafkaConnectionState getClientState() {
    return connection.getClientState();
  }

  /** Returns what the client may do. Only ApiVersions and SASL requests come before it is known. */
  public Permissions getPermissions() {
    return requireNonNull(getAuthentication().getPermissions());
  }

  /** Returns whether the listener does not authenticate, so that no rule or quota applies. */
  public boolean isAnonymous() {
    return getPermissions().getPrincipal() instanceof Principal.Anonymous;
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

  /** Starts none of the connection's later requests before {@code delay} has passed. */
  public void delayNextRequest(Duration delay) {
    connection.delayNextRequest(delay);
  }

  public RequestScheduler getScheduler() {
    return connection.getScheduler();
  }

  /**
   * Runs {@code task} in the connection's next turn, unless the connection is closed first. No
   * later request starts meanwhile.
   */
  public void awaitTurn(boolean isExpensive, Runnable task) {
    connection.awaitTurn(isExpensive, task);
  }

  /** Charges {@code copiedBytes} to the connection until this request is completed. */
  public void addMemoryBytes(int copiedBytes) {
    memoryBytes += copiedBytes;
    connection.addRequestBytes(copiedBytes);
  }

  /** Returns the size of a response that the node's memory budget can afford at present. */
  public int getResponseAllowanceBytes() {
    return connection.getResponseAllowanceBytes();
  }

  /** Runs {@code listener} if the connection closes before this request is completed. */
  public void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  /**
   * Sends {@code body} after the responses to all earlier requests. Only Produce requests overlap,
   * so any other response is written during this call and may refer to borrowed records.
   */
  public void respond(ApiMessage body) {
    if (responseListener != null) {
      responseListener.accept(body);
    }
    if (responseEditor != null) {
      responseEditor.accept(body);
    }
    response = body;
    complete();
  }

  /** Completes the request. It gets no response unless {@link #respond} supplied one. */
  public void complete() {
    checkInvariant(!completed, "request completed twice: %s", header);
    completed = true;
    connection.writeCompletedResponses();
  }

  /** Closes the connection, and so discards the requests that follow this one. */
  public void closeConnection(KafkaCloseReason reason, String detail) {
    connection.close(reason, detail);
  }

  /** Returns whether the client's close of the connection has reached this host. */
  public boolean isAbandoned() {
    return connection.isAbandoned();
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

  /** Returns whether the client still waits for this request. */
  boolean isPending() {
    return !completed && !connection.isClosed();
  }

  ClientAuthentication getAuthentication() {
    return connection.getAuthentication();
  }

  boolean isProduce() {
    return header.requestApiKey() == ApiKeys.PRODUCE.id;
  }

  /** Returns the size of the response without its records. */
  int writeResponse(Connection socket) {
    return response == null
        ? 0
        : ResponseWriter.writeResponse(socket, header.correlationId(), response, getVersion());
  }

  void notifyClosed() {
    if (!completed && closeListener != null) {
      closeListener.run();
    }
  }
}
