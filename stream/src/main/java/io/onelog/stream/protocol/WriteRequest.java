package io.onelog.stream.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;
import java.nio.ByteBuffer;

/**
 * Operations for the shards that one endpoint leads. A new layout takes a new type id.
 *
 * @param shardBatches a {@link ShardBatch} header and its {@link WriteOperation}s, repeated
 * @param maxDelayNanos how long the leader may wait to merge the operations with later ones
 */
@TypeId(300)
public record WriteRequest(ByteBuffer shardBatches, long maxDelayNanos) implements GatewayMessage {
  @Override
  public boolean isAllowedFromGateway(int senderId) {
    return GatewayBatchCheck.isValid(shardBatches, false, senderId);
  }
}
