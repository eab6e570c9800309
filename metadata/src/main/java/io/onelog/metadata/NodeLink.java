package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;

/** The network path between two nodes, in both directions. */
@Since(ClusterVersion.V4)
public record NodeLink(int lowerId, int higherId) {
  public static NodeLink between(int firstId, int secondId) {
    return new NodeLink(Math.min(firstId, secondId), Math.max(firstId, secondId));
  }
}
