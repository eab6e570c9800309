package io.onelog.metadata;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;

/**
 * What a stream is for, which its id determines. Clients' streams take ascending ids in the order
 * of their creation. Every other kind has one stream with a fixed id, which is never deleted. From
 * {@link #FIRST_RESERVED_ID} on, ids are outside that sequence and say nothing about age.
 */
public enum StreamKind {
  /** Records that clients write and read. */
  CLIENT,

  /** MQTT sessions. */
  SESSIONS,

  /** What became of each command. */
  DELIVERY_EVENTS,

  /** The starts and ends of connections and sessions. */
  PRESENCE_EVENTS,
  /** The coordinators of Kafka transactions. The first transactional producer creates it. */
  TRANSACTIONS;

  @Since(V3)
  @ProtocolConstant
  public static final int FIRST_RESERVED_ID = 2_000_000_000;

  @Since(V3)
  @ProtocolConstant
  public static final int DELIVERY_EVENTS_ID = FIRST_RESERVED_ID + 1;

  @Since(V3)
  @ProtocolConstant
  public static final int PRESENCE_EVENTS_ID = FIRST_RESERVED_ID + 2;

  @Since(V3)
  @ProtocolConstant
  public static final int TRANSACTIONS_ID = FIRST_RESERVED_ID + 3;

  public static StreamKind fromStreamId(int streamId) {
    return switch (streamId) {
      case StreamInfo.SESSION_STREAM_ID -> SESSIONS;
      case DELIVERY_EVENTS_ID -> DELIVERY_EVENTS;
      case PRESENCE_EVENTS_ID -> PRESENCE_EVENTS;
      case TRANSACTIONS_ID -> TRANSACTIONS;
      default -> CLIENT;
    };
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
    return this == SESSIONS || this == TRANSACTIONS;
  }

  /** Returns whether only session shards write the stream, and clients may read it. */
  public boolean holdsEvents() {
    return this == DELIVERY_EVENTS || this == PRESENCE_EVENTS;
  }
}
