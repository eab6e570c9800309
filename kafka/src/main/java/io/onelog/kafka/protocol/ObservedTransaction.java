package io.onelog.kafka.protocol;

/**
 * The transaction that was ongoing at a connection's last transactional response. Before KIP-890,
 * an EndTxn does not name its transaction, so a late copy could end the next one. A request that
 * its client has sent after this response cannot belong to an earlier transaction.
 *
 * @param respondedAtNanos 0 if the client must await that response before it may send an EndTxn
 */
public record ObservedTransaction(long producerId, long number, long respondedAtNanos) {
  public static final ObservedTransaction NONE = new ObservedTransaction(-1, 0, 0);

  /** Returns the number for an EndTxn, or 0 if that may have been sent before the response. */
  public long findNumber(long senderProducerId, long earliestSendNanos) {
    return senderProducerId == producerId && earliestSendNanos >= respondedAtNanos ? number : 0;
  }
}
