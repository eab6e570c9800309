package io.onelog.simulation.cluster;

import java.time.Duration;

/** Limits of every simulated node, which only a client that sets out to exceed them reaches. */
public final class SimulatedLimits {
  public static final int RETAINED_BYTES = 18 << 10;
  public static final int BUFFERED_BYTES = 256 << 10;
  public static final int CONTROL_PACKETS_PER_SECOND = 50;

  /** The share of each storage node if {@link ClusterShape#hasSmallHeap}. */
  public static final int SESSION_BYTES = 4_140_000;

  public static final Duration DELETED_STREAM_RETENTION = Duration.ofSeconds(8);

  private SimulatedLimits() {}
}
