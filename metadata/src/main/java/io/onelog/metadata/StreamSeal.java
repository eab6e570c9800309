package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * Marks a deleted stream that still has shards. Clients no longer see it, and its leaders append no
 * records. A shard is removed once it has reported its end, has its last backup, and holds no QoS 2
 * packet id.
 *
 * @param unreportedShardIndexes the shards that have yet to report their end offset
 * @param unsavedShardIndexes the shards that keep their records and state for a last backup
 */
public record StreamSeal(
    Set<Integer> unreportedShardIndexes,
    @Since(ClusterVersion.V5) Set<Integer> unsavedShardIndexes) {
  public StreamSeal {
    unsavedShardIndexes = Collections.unmodifiableSet(new TreeSet<>(unsavedShardIndexes));
    unreportedShardIndexes = Collections.unmodifiableSet(new TreeSet<>(unreportedShardIndexes));
  }
}
