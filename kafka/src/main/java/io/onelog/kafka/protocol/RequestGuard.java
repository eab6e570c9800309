package io.onelog.kafka.protocol;

import org.apache.kafka.common.protocol.ApiMessage;

/** Authorizes the requests of one API before their handler sees them. */
@FunctionalInterface
public interface RequestGuard<T extends ApiMessage> {
  /**
   * Removes from {@code body} whatever the client may not do, and arranges with {@link
   * KafkaRequest#editResponse} for the response to report it. It may instead complete {@code
   * request} or close the connection, and the handler is then not called.
   */
  void authorizeRequest(KafkaRequest request, T body);
}
