package io.onelog.session.protocol;

/**
 * A gateway's evidence of what it has written to one connection.
 *
 * @param nextSequence the inbox sequence from which no entry was written
 * @param sentSequences the QoS 2 entries whose PUBLISH was written and has no PUBREC, ascending
 */
public record DeliveryPosition(long nextSequence, long[] sentSequences) {
  /** The position of a connection that has had no delivery. */
  public static final DeliveryPosition INITIAL = new DeliveryPosition(0, new long[0]);
}
