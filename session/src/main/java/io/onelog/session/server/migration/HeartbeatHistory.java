package io.onelog.session.server.migration;

import java.util.ArrayList;
import java.util.List;

/**
 * The period of cluster time in which release 0.2.0 measured a session shard's {@code outages}.
 *
 * @param latestAtMs 0 while nothing was measured
 */
public record HeartbeatHistory(long firstAtMs, long latestAtMs, List<Outage> outages) {
  static final HeartbeatHistory EMPTY = new HeartbeatHistory(Long.MAX_VALUE, 0, List.of());

  /** The cluster times from {@code startMs} to {@code endMs}. */
  public record Outage(long startMs, long endMs) {}

  HeartbeatHistory withHeartbeat(RetiredOperation.Heartbeat heartbeat) {
    List<Outage> updated = outages;
    if (heartbeat.outageMs() > 0) {
      updated = new ArrayList<>(outages);
      updated.add(new Outage(heartbeat.atMs() - heartbeat.outageMs(), heartbeat.atMs()));
    }
    return new HeartbeatHistory(Math.min(firstAtMs, heartbeat.atMs()), heartbeat.atMs(), updated);
  }

  /** Returns for how long after {@code sinceMs} the shard is known to have been available. */
  long sumAvailableMillis(long sinceMs) {
    long startMs = Math.max(sinceMs, firstAtMs);
    long availableMs = latestAtMs - startMs;
    for (Outage outage : outages) {
      availableMs -= Math.max(0, outage.endMs() - Math.max(startMs, outage.startMs()));
    }
    return Math.max(0, availableMs);
  }
}
