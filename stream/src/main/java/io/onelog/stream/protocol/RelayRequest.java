package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;
import java.nio.ByteBuffer;

/**
 * A gateway's operations for any leaders, which the receiver forwards in {@link WriteRequest}s.
 *
 * @param addressedBatches the leader's node id as an unsigned varint and a {@link ShardBatch},
 *     repeated
 * @param maxDelayNanos as in {@link WriteRequest}
 */
@Since(V4)
@TypeId(2450)
public record RelayRequest(ByteBuffer addressedBatches, long maxDelayNanos)
    implements GatewayMessage {
  /** The relay and the leader each get an equal part of {@code maxDelayNanos}. */
  public static final int STAGE_COUNT = 2;

  @Override
  public boolean isAllowedFromGateway(int senderId) {
    return GatewayBatchCheck.isValid(addressedBatches, true, senderId);
  }
}
