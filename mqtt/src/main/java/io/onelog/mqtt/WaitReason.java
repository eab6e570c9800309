package io.onelog.mqtt;

/**
 * Why a connection defers its packets. Each reason has one event that ends it, by a call to {@link
 * PacketInput#resume}, and is a tag value of the gauge of waiting connections.
 */
enum WaitReason {
  /** The connection handles packets as they arrive. */
  NONE,

  /** The CONNECT has no answer. */
  SESSION,

  /** A SUBSCRIBE or UNSUBSCRIBE has no answer. */
  SUBSCRIPTION,

  /** An earlier connection of the client id has an uncommitted publish or will. */
  PREDECESSORS,

  /** The packet must follow the commit of all earlier writes of this connection. */
  EARLIER_WRITES,

  /** Receive Maximum acknowledgments are pending. */
  ACKNOWLEDGMENT_WINDOW,

  /** QoS 0 or large publishes have filled the {@link PublishWindow}. */
  PUBLISH_WINDOW,

  /** The {@link CongestionMonitor} delays large publishes. */
  PACING,

  /** The gateway or the session shard may lack the topic's stream, or outdated rules deny it. */
  METADATA,

  /** The session's QoS 2 state is being opened in a stream shard. */
  SHARD_OPENING,

  /** A shard's buffer, or the one that all shards share, is full. */
  BUFFER_CAPACITY,

  /** Another stream is being asked for the first attempt of a QoS 2 publish. */
  RESEND_PROBE
}
