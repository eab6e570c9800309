package io.onelog.server;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Determines which nodes have been dead for longer than a {@link GatewayLease} can last. */
final class GatewayLeaseMonitor {
  private final EventLoop loop;
  private final MetadataView view;
  private final Duration failureTimeout;
  private final Map<Integer, Long> deathNanosByNodeId = new HashMap<>();
  private long upToDateNanos;

  GatewayLeaseMonitor(EventLoop loop, MetadataView view, Duration failureTimeout) {
    this.loop = loop;
    this.view = view;
    this.failureTimeout = failureTimeout;
    view.addListener(image -> deathNanosByNodeId.keySet().removeIf(image::isAlive));
    loop.schedulePeriodic(GatewayLease.CHECK_INTERVAL, this::recordDeaths);
  }

  /**
   * Returns whether every lease that {@code nodeId} held at {@code sinceNanos} has expired. An
   * up-to-date image may be one failure timeout old, or two if it is from a deposed controller. The
   * third failure timeout allows for different clock rates.
   */
  boolean hasLeaseExpired(int nodeId, long sinceNanos) {
    long failureTimeoutNanos = view.getMetadata().getLongestLease(failureTimeout).toNanos();
    Long deathNanos = deathNanosByNodeId.get(nodeId);
    return deathNanos != null
        && upToDateNanos - sinceNanos >= 2 * failureTimeoutNanos
        && upToDateNanos - deathNanos >= GatewayLease.DURATION.toNanos() + 3 * failureTimeoutNanos;
  }

  private void recordDeaths() {
    long nowNanos = loop.getMonotonicNanos();
    if (!view.isUpToDate()) {
      return;
    }
    if (nowNanos - upToDateNanos > 2 * GatewayLease.CHECK_INTERVAL.toNanos()) {
      // This node may have missed the images in which a dead node was alive.
      deathNanosByNodeId.clear();
    }
    upToDateNanos = nowNanos;
    for (NodeInfo node : view.getMetadata().getNodes()) {
      if (!node.alive()) {
        deathNanosByNodeId.putIfAbsent(node.id(), nowNanos);
      }
    }
  }
}
