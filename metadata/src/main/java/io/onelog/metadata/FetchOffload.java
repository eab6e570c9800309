package io.onelog.metadata;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The shards that a node has passed to other nodes of its site, because it could not send their
 * records to the consumers of its site port.
 *
 * @param isCongested whether its Fetch responses are slow to send at present
 * @param targetIds by shard, the node that the site's clients are given in place of this one
 */
@Since(ClusterVersion.V5)
public record FetchOffload(boolean isCongested, Map<ShardId, Integer> targetIds) {
  public static final FetchOffload NONE = new FetchOffload(false, Map.of());

  public FetchOffload {
    targetIds = Collections.unmodifiableMap(new TreeMap<>(targetIds));
  }
}
