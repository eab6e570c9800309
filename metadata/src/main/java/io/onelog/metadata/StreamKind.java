package io.onelog.metadata;

/**
 * What a stream is for, which its id determines. Clients' streams take ascending ids in the order
 * of their creation. Every other kind has one stream with a fixed id, which is never deleted. From
 * {@link #FIRST_RESERVED_ID} on, ids are outside that sequence and say nothing about age.
 */
public enum StreamKind {
  /** Records that clients write and read. */
  CLIENT,

  /** MQTT sessions. */
  SESSIONS;

  public static final int FIRST_RESERVED_ID = 2_000_000_000;

  public static StreamKind fromStreamId(int streamId) {
    return streamId == StreamInfo.SESSION_STREAM_ID ? SESSIONS : CLIENT;
  }

  /** Returns whether {@code streamId} is outside the sequence of {@code nextStreamId}. */
  public static boolean isReservedId(int streamId) {
    return streamId >= FIRST_RESERVED_ID;
  }

  /**
   * Returns whether the sequence has reached {@code streamId} after {@code otherStreamId}. Only
   * such a stream can take over topics of the other one.
   */
  public static boolean isCreatedAfter(int streamId, int otherStreamId) {
    return streamId > otherStreamId && !isReservedId(streamId);
  }

  /** Returns whether the stream holds state of the broker, which clients never see. */
  public boolean isInternal() {
    return this == SESSIONS;
  }
}
