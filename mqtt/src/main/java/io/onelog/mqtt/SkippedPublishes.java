package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.mapping.Publication;
import java.util.HashSet;
import java.util.Set;

/**
 * Selects the publishes that an ending connection does not append. The client resends those with
 * QoS 1 and 2 on its next connection, so no later QoS 0 publish may reach their shards first.
 */
final class SkippedPublishes {
  private final GatewayContext context;
  private final Set<ShardId> skippedShards = new HashSet<>();
  private boolean skipsAllShards;

  SkippedPublishes(GatewayContext context, boolean skipsAllShards) {
    this.context = context;
    this.skipsAllShards = skipsAllShards;
  }

  /** Returns false if {@code publication} is to be appended. */
  boolean trySkip(Publication publication) {
    ShardId shard = context.publishClient.resolve(publication);
    if (publication.getQos() == 0) {
      boolean isSkipped = skipsAllShards || skippedShards.contains(shard);
      if (isSkipped) {
        context.metrics.refusedPublishes.increment();
      }
      return isSkipped;
    }
    if (shard == null) {
      skipsAllShards = true;
    } else {
      skippedShards.add(shard);
    }
    return true;
  }
}
