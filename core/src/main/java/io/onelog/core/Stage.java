package io.onelog.core;

import java.util.Locale;

/**
 * An interval in the life of a message that begins and ends on one loop. Its name is the label
 * {@code stage} of the histogram {@code onelog.stage}.
 */
public enum Stage {
  /** From reading a PUBLISH or PUBREL to sending the frame that carries it to the leader. */
  PUBLISH_SEND,
  /** From sending that frame to receiving the outcome. It contains the next two stages. */
  PUBLISH_ROUND_TRIP,
  /** From the leader's receipt of the frame to the append of the entry. */
  PUBLISH_APPEND,
  /** From that append to the commit. */
  PUBLISH_COMMIT,
  /** From the outcome to the acknowledgment, which waits for the connection's earlier ones. */
  PUBLISH_ACKNOWLEDGE,
  /** From a shard's acceptance of a Kafka producer's batch to the append of the entry. */
  PRODUCE_APPEND,
  /** From that append to the commit. */
  PRODUCE_COMMIT,
  /** From a commit in a polled stream to the next reply to each polling node. */
  DELIVERY_POLL,
  /** From routing a record into the inbox of a connected session to the inbox's commit. */
  DELIVERY_COMMIT,
  /** From a session shard's first event for a gateway to sending the frame. */
  DELIVERY_SEND,
  /** From a leader's append of any entry to the end of its local sync. */
  LOG_SYNC,
  /** From a cycle's first write to any socket to the end of that socket's system call. */
  SOCKET_WRITE;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
