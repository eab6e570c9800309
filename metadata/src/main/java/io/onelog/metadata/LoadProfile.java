package io.onelog.metadata;

import io.onelog.core.ShardId;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The measurements by which shards are balanced. They are recorded only when they have changed
 * substantially, so the plan stays a function of the image, and balancing ends.
 *
 * @param shards the largest and busiest shards. A stream with none of them is balanced by counts.
 * @param diskBytes the capacity of each storage node's disk, by node id
 */
public record LoadProfile(Map<ShardId, ShardLoad> shards, Map<Integer, Long> diskBytes) {
  public static final LoadProfile EMPTY = new LoadProfile(Map.of(), Map.of());

  public LoadProfile {
    shards = Collections.unmodifiableMap(new TreeMap<>(shards));
    diskBytes = Collections.unmodifiableMap(new TreeMap<>(diskBytes));
  }
}
