package io.onelog.kafka.site;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.CommitOrigin;
import io.onelog.security.Principal;
import io.onelog.transport.Lane;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka request that has passed the guard of the node that its client is connected to.
 *
 * @param targetId the node that serves the request. Any other receiver relays it there.
 * @param origin identifies the client's connection; its member epoch is unused
 * @param ageNanos the time since {@link io.onelog.kafka.protocol.KafkaRequest#getEarliestSendNanos}
 */
@Since(ClusterVersion.V3)
@TypeId(1505)
record ForwardedRequest(
    long attemptId,
    int targetId,
    Principal principal,
    String clientId,
    String clientHost,
    CommitOrigin origin,
    long ageNanos,
    short apiKey,
    short apiVersion,
    ByteBuffer body)
    implements Message {
  @Since(ClusterVersion.V3)
  @TypeId(1506)
  record Response(long attemptId, ByteBuffer body) implements Message {}

  /** The request has no response. With a {@code closeDetail}, its connection must be closed. */
  @Since(ClusterVersion.V3)
  @TypeId(1507)
  record Refusal(long attemptId, @Nullable String closeDetail) implements Message {}

  /** Asks the sender of the request for a {@link ClientStatus}. */
  @Since(ClusterVersion.V3)
  @TypeId(1508)
  record ClientQuery(long attemptId) implements Message {}

  /** Tells whether anyone still waits for the response. An abandonment is also sent unasked. */
  @Since(ClusterVersion.V3)
  @TypeId(1509)
  record ClientStatus(long attemptId, boolean isAbandoned) implements Message {}

  /** Records go apart from commits, in both directions, so that a loss is reported to both ends. */
  static Lane getLane(short apiKey) {
    return apiKey == ApiKeys.FETCH.id ? Lane.BULK : Lane.LIVE;
  }
}
