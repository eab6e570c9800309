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

  private record HeldShardBatch(Endpoint sender, ShardBatch shardBatch) {}

  private final SortedMap<ShardId, List<HeldShardBatch>> shardBatchesByShard = new TreeMap<>();
  private int heldBytes;

  /** Stores a copy of {@code shardBatch}, or returns false if there is no capacity for it. */
  boolean tryHoldShardBatch(Endpoint sender, ShardBatch shardBatch) {
    if (heldBytes + getHeldSize(shardBatch) > MAX_HELD_BYTES) {
      return false;
    }
    heldBytes += getHeldSize(shardBatch);
    ByteBuffer operations = shardBatch.operations();
    ShardBatch copy =
        new ShardBatch(
            shardBatch.channel(),
            shardBatch.attempt(),
            shardBatch.completedSequence(),
            shardBatch.firstSequence(),
            ByteBuffer.allocate(operations.remaining()).put(operations.duplicate()).flip());
    shardBatchesByShard
        .computeIfAbsent(shardBatch.channel().shard(), _ -> new ArrayList<>())
        .add(new HeldShardBatch(sender, copy));
    return true;
  }

  List<ShardId> copyShardIds() {
    return List.copyOf(shardBatchesByShard.keySet());
  }

  /**
   * Removes the shard batches of {@code shard} and passes them to {@code handler} in arrival order.
   */
  void releaseShardBatches(ShardId shard, BiConsumer<Endpoint, ShardBatch> handler) {
    List<HeldShardBatch> shardBatches = shardBatchesByShard.remove(shard);
    if (shardBatches != null) {
      for (HeldShardBatch held : shardBatches) {
        heldBytes -= getHeldSize(held.shardBatch());
        handler.accept(held.sender(), held.shardBatch());
      }
    }
  }

  private static int getHeldSize(ShardBatch shardBatch) {
    return shardBatch.operations().remaining() + SHARD_BATCH_OVERHEAD_BYTES;
  }
}
