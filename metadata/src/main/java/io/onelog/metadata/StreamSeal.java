package io.onelog.metadata;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * Marks a deleted stream that still has shards. Clients no longer see it, and its leaders append no
 * records. A shard is removed once it has reported its end and holds no QoS 2 packet id.
 *
 * @param unreportedShardIndexes the shards that have yet to report their end offset
 */
public record StreamSeal(Set<Integer> unreportedShardIndexes) {
  public StreamSeal {
    unreportedShardIndexes = Collections.unmodifiableSet(new TreeSet<>(unreportedShardIndexes));
  }
}
