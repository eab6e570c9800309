package io.onelog.transport;

/** A record with a {@link io.onelog.core.codec.TypeId} that a {@link Messenger} can carry. */
public interface Message {
  /** With {@link #CLOCK_RESPONSE_TYPE}, all that is taken from a node that may have expired. */
  int CLOCK_REQUEST_TYPE = 180;

  int CLOCK_RESPONSE_TYPE = 181;

  /**
   * Returns whether this message tolerates twice {@link ForwardingConfig#maxDelay}, and at times
   * {@link ForwardingConfig#maxResendTimeout}, so that a relay may forward it. The guarantees of
   * {@link Messenger} hold on either path.
   */
  default boolean isForwardable() {
    return false;
  }
}
