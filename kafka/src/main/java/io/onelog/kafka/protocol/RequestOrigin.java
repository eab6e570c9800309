package io.onelog.kafka.protocol;

import io.onelog.core.loop.EventLoop;
import java.util.function.Consumer;

/**
 * Where a request comes from: a client's connection, or another node that forwards the request.
 * Confined to {@link #getLoop}, unless a method says otherwise.
 */
public interface RequestOrigin {
  EventLoop getLoop();

  String getRemoteHost();

  KafkaConnectionState getClientState();

  /** See {@link KafkaRequest#getEarliestSendNanos}. */
  long getEarliestSendNanos();

  /** May be called on any loop. */
  boolean isClosed();

  /** As {@link #isClosed}, but also detects a close that has arrived and has not been read. */
  boolean isAbandoned();

  /** See {@link KafkaRequest#checkAbandoned}. */
  void checkAbandoned(Consumer<Boolean> callback);

  void addRequestBytes(int addedBytes);

  /** May be called on any loop. */
  int getResponseAllowanceBytes();

  /** See {@link KafkaRequest#tryReserveResponse}. */
  default boolean tryReserveResponse(int batchBytes, long nowNanos) {
    return true;
  }

  /** See {@link io.onelog.core.net.Connection#hasOutputInFlight}. */
  default boolean hasOutputInFlight() {
    return false;
  }

  /** Called after a request has been completed. */
  void writeCompletedResponses();

  void close(KafkaCloseReason reason, String detail);
}
