package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;

/**
 * The backup from which a cluster was formed.
 *
 * @param timeMillis everything that the source had committed at this wall-clock time is restored
 * @param fenceGeneration the owner generation that fenced the source, and whose successor this
 *     cluster may claim; 0 for a rehearsal, which never owns the store
 * @param firstOffset no shard of the source has reached it, and no new record gets a lower one
 * @param cutName the cut that the shards load, or empty if each loads its latest backup
 */
@Since(ClusterVersion.V3)
public record RestorePoint(
    String sourceClusterId,
    long timeMillis,
    int fenceGeneration,
    long firstOffset,
    @Since(ClusterVersion.V4) String cutName) {
  public boolean isCut() {
    return !cutName.isEmpty();
  }
}
