package io.onelog.server;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import java.time.Duration;

/**
 * Bounds the time for which a gateway serves its connections without the controller, so that a
 * revocation can succeed without its confirmation. Only an up-to-date image in which the node is
 * alive renews the lease. Confined to the gateway's loop.
 */
final class GatewayLease {
  /** Not configurable, because {@link GatewayLeaseMonitor} on the other nodes depends on it. */
  static final Duration DURATION = Duration.ofSeconds(30);

  static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final EventLoop loop;
  private final MetadataView view;
  private final int nodeId;
  private final Runnable onExpired;
  private final Runnable onReacquired;
  private long renewalNanos;

  GatewayLease(
      EventLoop loop, MetadataView view, int nodeId, Runnable onExpired, Runnable onReacquired) {
    this.loop = loop;
    this.view = view;
    this.nodeId = nodeId;
    this.onExpired = onExpired;
    this.onReacquired = onReacquired;
    renewalNanos = loop.getMonotonicNanos();
    loop.schedulePeriodic(CHECK_INTERVAL, this::checkExpiry);
  }

  /**
   * Runs {@code onExpired} if the lease has expired, and only then tries to renew it. A node that
   * has no image yet has accepted no CONNECT, so its lease has not begun.
   */
  void checkExpiry() {
    long nowNanos = loop.getMonotonicNanos();
    boolean isExpired = nowNanos - renewalNanos >= DURATION.toNanos();
    if (isExpired) {
      onExpired.run();
    }
    if (view.getMetadata().getVersion() == 0
        || (view.isUpToDate() && view.getMetadata().isAlive(nodeId))) {
      renewalNanos = nowNanos;
      if (isExpired) {
        onReacquired.run();
      }
    }
  }
}
