package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest request for more shards in a stream that has MQTT topics. The controller decides it
 * once each shard has reported who writes to it.
 *
 * @param id the index of the controller entry that made the request
 * @param unreportedIndexes the shards whose {@link Command.ShardUsage} is missing
 * @param hasDeviceState whether any shard has reported it. Until then, no shard accepts its first
 *     publish.
 * @param result null until the request is decided
 */
@Since(ClusterVersion.V3)
public record GrowthRequest(
    long id,
    Command.AddShards command,
    Set<Integer> unreportedIndexes,
    boolean hasDeviceState,
    boolean hasProducerBatches,
    @Nullable CommandResult result) {
  public GrowthRequest {
    unreportedIndexes = Collections.unmodifiableSet(new TreeSet<>(unreportedIndexes));
  }

  public GrowthRequest withResult(CommandResult decision) {
    return new GrowthRequest(id, command, Set.of(), hasDeviceState, hasProducerBatches, decision);
  }
}
