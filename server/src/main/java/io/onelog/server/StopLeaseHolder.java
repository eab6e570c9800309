package io.onelog.server;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StopLease;
import java.time.Duration;

/**
 * Manages this node's {@link StopLease}. Only the holder knows that it is not stopping, so it
 * returns an unused lease itself, and the controller expires none.
 */
final class StopLeaseHolder {
  private static final Duration UNUSED_LEASE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final MetadataClient client;
  private long leaseId;
  private boolean isStopping;

  StopLeaseHolder(Environment environment, MetadataClient client) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.client = client;
    client.addListener(this::trackLease);
  }

  /** Makes other nodes' stop checks count this node as stopped. The stop does not wait for it. */
  void announceStop() {
    isStopping = true;
    if (versionGate.isActive(ClusterVersion.V2)) {
      client.submit(Command.AcquireStopLease.createForced(client.getNodeId()), _ -> {});
    }
  }

  private void trackLease(ClusterMetadata image) {
    StopLease lease = image.getMembership().stopLeases().get(client.getNodeId());
    if (lease != null && lease.id() != leaseId) {
      loop.schedule(UNUSED_LEASE_TIMEOUT, () -> releaseUnusedLease(lease.id()));
    }
    leaseId = lease == null ? 0 : lease.id();
  }

  private void releaseUnusedLease(long expiredLeaseId) {
    if (!isStopping && leaseId == expiredLeaseId) {
      client.submit(
          new Command.ReleaseStopLease(client.getNodeId(), expiredLeaseId),
          _ -> loop.schedule(RETRY_INTERVAL, () -> releaseUnusedLease(expiredLeaseId)));
    }
  }
}
