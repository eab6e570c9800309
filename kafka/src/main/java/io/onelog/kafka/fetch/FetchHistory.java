package io.onelog.kafka.fetch;

import io.onelog.kafka.protocol.KafkaConnectionState;

/** What a connection's earlier fetches mean for its next one. Confined to its I/O loop. */
final class FetchHistory implements KafkaConnectionState.Attachment {

  /** The consecutive empty responses after which an isolated node sends a consumer elsewhere. */
  private static final int MAX_EXHAUSTED_FETCHES = 3;

  private final FetchPacer pacer = new FetchPacer();

  private int exhaustedFetchCount;

  FetchPacer getPacer() {
    return pacer;
  }

  /**
   * Returns whether the consumer should be sent to another node, where more records may exist.
   *
   * @param isExhausted whether an isolated node has no records for the response
   */
  boolean countExhaustedFetch(boolean isExhausted) {
    int count = isExhausted ? exhaustedFetchCount + 1 : 0;
    exhaustedFetchCount = count % MAX_EXHAUSTED_FETCHES;
    return count == MAX_EXHAUSTED_FETCHES;
  }
}
