package io.onelog.kafka.protocol;

import org.apache.kafka.common.protocol.ApiMessage;

/** Serves the requests of one API. */
@FunctionalInterface
public interface RequestHandler<T extends ApiMessage> {
  /**
   * Starts serving {@code body} and completes {@code request} exactly once, now or later. Record
   * batches in {@code body} are borrowed; every other field is owned.
   */
  void handleRequest(KafkaRequest request, T body);
}
