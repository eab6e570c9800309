package io.onelog.server.admin;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.LoopCalls;
import io.onelog.tiering.restore.StreamRestorer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reaches a node's {@code shardLoops} from its {@code mainLoop}. Thread-safe.
 *
 * @param streamRestorer for the main loop; null without an object store
 */
public record StorageAccess(
    EventLoop mainLoop,
    List<ShardLoopAccess> shardLoops,
    ToIntFunction<ShardId> loopIndexOfShard,
    LogProbe logProbe,
    @Nullable StreamRestorer streamRestorer) {
  ShardLoopAccess getOwner(ShardId shardId) {
    return shardLoops.get(loopIndexOfShard.applyAsInt(shardId));
  }

  /** Runs {@code task} on the loop that owns {@code shardId}. */
  void executeOnOwner(ShardId shardId, Consumer<ShardLoopAccess> task) {
    ShardLoopAccess owner = getOwner(shardId);
    owner.loop().execute(() -> task.accept(owner));
  }

  /** Calls {@code callback} on the main loop, once every shard loop has answered. */
  void takeSample(Consumer<StorageSample> callback) {
    LoopCalls.<ShardLoopAccess, StorageSample>collectResults(
        mainLoop,
        shardLoops,
        ShardLoopAccess::loop,
        (shards, onSample) -> onSample.accept(shards.takeSample()),
        samples -> callback.accept(StorageSample.mergeSamples(samples)));
  }
}
