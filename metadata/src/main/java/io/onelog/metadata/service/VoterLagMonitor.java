package io.onelog.metadata.service;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataConfig;
import java.util.function.LongSupplier;

/**
 * Compares what a node's voter has applied with what the controller's leader has told the node's
 * client. The two travel separately, so a node can look healthy while its voter receives nothing,
 * and the controller then has one voter less than it seems to.
 */
final class VoterLagMonitor {
  private final EventLoop loop;
  private final long maxLagNanos;
  private final LongSupplier appliedVersion;
  private final LongSupplier leaderVersion;
  private long awaitedVersion;
  private long awaitedSinceNanos;
  private boolean hasCaughtUp;

  VoterLagMonitor(
      EventLoop loop,
      MetadataConfig config,
      LongSupplier appliedVersion,
      LongSupplier leaderVersion) {
    this.loop = loop;
    this.maxLagNanos = config.commandTimeout().toNanos();
    this.appliedVersion = appliedVersion;
    this.leaderVersion = leaderVersion;
    loop.schedulePeriodic(config.heartbeatInterval(), this::takeSample);
  }

  /**
   * Returns whether the voter has not caught up since its start, or is a command timeout behind.
   */
  boolean isLagging() {
    // An answer that it has caught up must hold at the next commit, which may precede the next
    // sample.
    takeSample();
    return appliedVersion.getAsLong() < leaderVersion.getAsLong()
        && (!hasCaughtUp || loop.getMonotonicNanos() - awaitedSinceNanos > maxLagNanos);
  }

  private void takeSample() {
    if (appliedVersion.getAsLong() >= awaitedVersion) {
      hasCaughtUp = awaitedVersion > 0;
      awaitedVersion = leaderVersion.getAsLong();
      hasCaughtUp |= awaitedVersion > 0 && appliedVersion.getAsLong() >= awaitedVersion;
      awaitedSinceNanos = loop.getMonotonicNanos();
    }
  }
}
