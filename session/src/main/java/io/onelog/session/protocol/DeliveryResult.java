package io.onelog.session.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;

/** Why a message needs no further delivery to a client. The formats store the ordinal. */
@Since(V3)
public enum DeliveryResult {
  /** The client has sent a successful PUBACK or PUBREC. */
  ACKNOWLEDGED,

  /** It was sent at QoS 0. */
  QOS_0,
  EXPIRED,

  /** The client's PUBACK or PUBREC had a failure code. */
  REJECTED,

  /** It exceeds the client's Maximum Packet Size. */
  PACKET_TOO_LARGE,

  /** Its record or its stream is gone. */
  DELETED,
  NOT_AUTHORIZED,

  /** It has QoS 0 or belongs to a shared subscription, and so does not wait for a connection. */
  OFFLINE,
  SESSION_ENDED,
  UNSUBSCRIBED,
  NO_SUBSCRIBER,
  /** Its transaction was aborted, so it never was a command and has no outcome event. */
  ABORTED
}
