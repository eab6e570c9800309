package io.onelog.kafka.protocol;

import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Closes a connection after its second ListOffsets with an old leader epoch. librdkafka's admin
 * client ignores that error for as long as it caches metadata, but refreshes it after a disconnect.
 */
final class StaleEpochCheck {
  private StaleEpochCheck() {}

  /** Call it on the main loop, before the handler. */
  static void watchRequest(KafkaRequest request, ApiMessage body) {
    if (body instanceof ListOffsetsRequestData) {
      request.setResponseListener(
          response -> checkResponse(request, (ListOffsetsResponseData) response));
    }
  }

  private static void checkResponse(KafkaRequest request, ListOffsetsResponseData response) {
    boolean isFenced =
        response.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(partition -> partition.errorCode() == Errors.FENCED_LEADER_EPOCH.code());
    if (isFenced && request.getClientState().countFencedQuery() > 1) {
      // The response is passed to the connection after this call.
      request
          .getLoop()
          .execute(
              () ->
                  request.closeIdleConnection(
                      KafkaCloseReason.STALE_LEADER_EPOCH, "ListOffsets was fenced again"));
    }
  }
}
