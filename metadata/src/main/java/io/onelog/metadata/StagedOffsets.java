package io.onelog.metadata;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The offsets that a transaction commits for a consumer group if it succeeds.
 *
 * @param version the controller's version at the last change. Of two transactions that commit an
 *     offset in the same shard, the one with the greater version prevails.
 */
@Since(V3)
public record StagedOffsets(
    long transactionNumber, long version, Map<ShardId, CommittedOffset> offsets) {
  public StagedOffsets {
    offsets = Collections.unmodifiableMap(new TreeMap<>(offsets));
  }

  public StagedOffsets withoutShards(Set<ShardId> shardIds) {
    Map<ShardId, CommittedOffset> remaining = new TreeMap<>(offsets);
    return remaining.keySet().removeAll(shardIds)
        ? new StagedOffsets(transactionNumber, version, remaining)
        : this;
  }
}
