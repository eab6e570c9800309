package io.onelog.kafka.protocol;

import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;

/** Decides which nodes serve an authorized request that has arrived on a site port. */
@FunctionalInterface
public interface RequestRouter {
  /** Completes {@code request}. {@code localHandler} serves a body on this node, at most once. */
  void routeRequest(KafkaRequest request, ApiMessage body, Consumer<ApiMessage> localHandler);
}
