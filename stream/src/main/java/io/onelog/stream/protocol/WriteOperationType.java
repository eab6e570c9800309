package io.onelog.stream.protocol;

import io.onelog.core.codec.DecodeException;

/** What a {@link WriteOperation} does. */
public enum WriteOperationType {
  PUBLISH(0),
  RELEASE(1),
  OPEN_SESSION(2),
  CLOSE_SESSION(3),
  /** A publish with the RETAIN flag. It is the only type whose record the leader parses. */
  PUBLISH_RETAINED(4),
  /** Passes the fence and changes nothing else. It finds whether the shard holds its message. */
  PROBE(5),
  /** A publish that only fills its sequence. It is refused, unless an earlier send was executed. */
  PUBLISH_CANCELLED(6),

  /**
   * As {@link #PROBE}, but finds whether the session holds more ids than its packet id field says.
   */
  PROBE_HELD_COUNT(7),
  /**
   * Reserves space for a retained will, whose record it carries. Its session id names the
   * reservation.
   */
  RESERVE_WILL(8),
  /** Ends the reservation that its session id names. */
  RELEASE_WILL(9);

  private static final WriteOperationType[] BY_CODE = values();

  private final int code;

  WriteOperationType(int code) {
    this.code = code;
  }

  public boolean isPublish() {
    return this == PUBLISH || this == PUBLISH_RETAINED || this == PUBLISH_CANCELLED;
  }

  public boolean hasRecord() {
    return isPublish() || this == RESERVE_WILL;
  }

  /** Returns whether only session shards send it, so that no fence of a connection applies. */
  public boolean isUnfenced() {
    return this == OPEN_SESSION
        || this == CLOSE_SESSION
        || this == RESERVE_WILL
        || this == RELEASE_WILL;
  }

  public int getCode() {
    return code;
  }

  public static WriteOperationType fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new DecodeException("operation type code=" + code + " is unknown");
    }
    return BY_CODE[code];
  }
}
