package io.onelog.server.admin;

import io.onelog.core.ShardId;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.SkippedOffsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The state of a node's replicas, or of those on one shard loop. */
record StorageSample(
    List<QueryResult.ReplicaReport> replicas,
    List<ShardId> incompleteShardIds,
    List<RetentionHold> holds,
    boolean hasStalledRead,
    boolean isReplaying,
    Map<ShardId, SkippedOffsets> skippedOffsets) {
  /** Combines the {@code samples} of all loops. */
  static StorageSample mergeSamples(List<StorageSample> samples) {
    Map<ShardId, SkippedOffsets> skippedOffsets = new HashMap<>();
    samples.forEach(sample -> skippedOffsets.putAll(sample.skippedOffsets()));
    return new StorageSample(
        samples.stream()
            .flatMap(sample -> sample.replicas().stream())
            .sorted(Comparator.comparing(QueryResult.ReplicaReport::shardId))
            .toList(),
        samples.stream().flatMap(sample -> sample.incompleteShardIds().stream()).toList(),
        samples.stream().flatMap(sample -> sample.holds().stream()).toList(),
        samples.stream().anyMatch(StorageSample::hasStalledRead),
        samples.stream().anyMatch(StorageSample::isReplaying),
        skippedOffsets);
  }

  /** Returns the age of the oldest open transaction in a shard that this node leads, or 0. */
  long getOldestTransactionAgeMillis() {
    long ageMillis = 0;
    for (QueryResult.ReplicaReport replica : replicas) {
      if (replica.isLeader() && replica.oldestTransaction() != null) {
        ageMillis = Math.max(ageMillis, replica.oldestTransaction().ageMs());
      }
    }
    return ageMillis;
  }

  SkippedOffsets getSkippedOffsets(ShardId shardId) {
    return skippedOffsets.getOrDefault(shardId, SkippedOffsets.NONE);
  }
}
