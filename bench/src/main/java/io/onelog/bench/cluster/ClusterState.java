package io.onelog.bench.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;

/**
 * The leaders in one node's answer to {@code GET /v1/cluster}.
 *
 * @param shards by {@code STREAM/INDEX}
 */
public record ClusterState(int controllerId, Map<String, Shard> shards) {
  /** One shard. {@code leaderId} is negative during an election. */
  public record Shard(int leaderId, long epoch, boolean isFullyReplicated) {}

  static ClusterState parse(JsonNode document) {
    Map<String, Shard> shards = new HashMap<>();
    for (JsonNode stream : document.path("streams")) {
      int index = 0;
      for (JsonNode shard : stream.path("shards")) {
        shards.put(
            stream.path("name").asText() + "/" + index++,
            new Shard(
                shard.path("leader").asInt(-1),
                shard.path("epoch").asLong(),
                shard.path("isr").size() == shard.path("replicas").size()));
      }
    }
    return new ClusterState(document.path("controller_id").asInt(), shards);
  }

  /** Returns by how many epochs {@code later} is ahead in the shard {@code name} of this state. */
  public long countElections(String name, ClusterState later) {
    Shard shard = requireNonNull(shards.get(name));
    return later.shards.getOrDefault(name, shard).epoch() - shard.epoch();
  }
}
