package io.onelog.stream.server.shard;

import io.onelog.core.ShardId;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.transport.Endpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The shard batches that reached a shard's new leader before it was ready. A refusal would cost
 * their writers a backoff and a round trip with a minimal window. Holding is safe for any duration,
 * because it cannot be told from a slow network.
 */
final class HeldShardBatches {
  private static final int MAX_HELD_BYTES = 16 << 20;

  /** The memory that a held shard batch takes besides its operations, rounded up. */
  private static final int SHARD_BATCH_OVERHEAD_BYTES = 256;

  private record HeldShardBatch(Endpoint sender, ByteBuffer shardBatch) {}

  private final SortedMap<ShardId, List<HeldShardBatch>> shardBatchesByShard = new TreeMap<>();
  private int heldBytes;

  /** Stores a copy of {@code shardBatch}, or returns false if there is no capacity for it. */
  boolean tryHoldShardBatch(ShardId shard, Endpoint sender, ShardBatch shardBatch) {
    ByteBuffer copy = shardBatch.copyBytes();
    if (heldBytes + getHeldSize(copy) > MAX_HELD_BYTES) {
      return false;
    }
    heldBytes += getHeldSize(copy);
    shardBatchesByShard
        .computeIfAbsent(shard, _ -> new ArrayList<>())
        .add(new HeldShardBatch(sender, copy));
    return true;
  }

  List<ShardId> copyShardIds() {
    return List.copyOf(shardBatchesByShard.keySet());
  }

  /**
   * Removes the shard batches of {@code shard} and passes them to {@code handler} in arrival order.
   */
  void releaseShardBatches(ShardId shard, BiConsumer<Endpoint, ByteBuffer> handler) {
    List<HeldShardBatch> shardBatches = shardBatchesByShard.remove(shard);
    if (shardBatches != null) {
      for (HeldShardBatch held : shardBatches) {
        heldBytes -= getHeldSize(held.shardBatch());
        handler.accept(held.sender(), held.shardBatch());
      }
    }
  }

  private static int getHeldSize(ByteBuffer shardBatch) {
    return shardBatch.capacity() + SHARD_BATCH_OVERHEAD_BYTES;
  }
}
