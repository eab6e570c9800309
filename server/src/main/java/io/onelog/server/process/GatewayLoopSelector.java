package io.onelog.server.process;

import static java.util.Objects.requireNonNullElse;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.mqtt.codec.ClientIdFinder;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.record.Slice;
import io.onelog.transport.Messenger;
import io.onelog.transport.netty.ConnectionRouter;
import java.nio.ByteBuffer;
import java.util.function.ToIntFunction;

/**
 * Selects a device's gateway loop by the shard of its client id, which is usually also the key of
 * its readings. A loop then writes to a few shards and shard loops instead of all, in fewer and
 * larger frames. See journal/2541-gateway-loops-by-shard.md. Thread-safe.
 */
final class GatewayLoopSelector implements ToIntFunction<ByteBuffer> {
  /** Fewer shards could not spread the devices evenly. */
  private static final int MIN_SHARD_COUNT = 48;

  private final int loopCount;
  private volatile ClusterMetadata metadata = ClusterMetadata.EMPTY;

  GatewayLoopSelector(int loopCount) {
    this.loopCount = loopCount;
  }

  void setMetadata(ClusterMetadata newMetadata) {
    metadata = newMetadata;
  }

  @Override
  public int applyAsInt(ByteBuffer input) {
    ByteBuffer clientId = ClientIdFinder.findClientId(input);
    StreamInfo sessions = metadata.getSessionStream();
    if (clientId == null || !clientId.hasRemaining() || sessions == null) {
      return ConnectionRouter.NO_LOOP;
    }
    StreamInfo stream = requireNonNullElse(metadata.getStreamByName("readings"), sessions);
    int shardCount = stream.getShardCount() * Math.ceilDiv(MIN_SHARD_COUNT, stream.getShardCount());
    int shardIndex =
        Partitioner.selectShard(new Slice().wrap(clientId, 0, clientId.remaining()), shardCount);
    return Messenger.computeLoopIndex(new ShardId(stream.id(), shardIndex), loopCount);
  }
}
