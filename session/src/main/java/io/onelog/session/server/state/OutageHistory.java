package io.onelog.session.server.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The periods of cluster time in which a session shard logged no heartbeat.
 *
 * @param firstHeartbeatAtMs earlier outages may be missing
 * @param heartbeatAtMs the time of the latest {@link SessionOperation.Heartbeat}, or 0 before the
 *     first and while heartbeats are suspended
 * @param outages disjoint, in ascending order
 */
public record OutageHistory(long firstHeartbeatAtMs, long heartbeatAtMs, List<Outage> outages) {
  static final OutageHistory EMPTY = new OutageHistory(Long.MAX_VALUE, 0, List.of());

  private static final int MAX_OUTAGE_COUNT = 32;

  /** The cluster times from {@code startMs} to {@code endMs}. */
  public record Outage(long startMs, long endMs) {}

  OutageHistory withoutHeartbeat() {
    return new OutageHistory(Long.MAX_VALUE, 0, outages);
  }

  /** A backward step of cluster time removes what would be in the future. */
  OutageHistory withHeartbeat(SessionOperation.Heartbeat heartbeat) {
    long startMs = heartbeat.atMs() - heartbeat.outageMs();
    List<Outage> updated = new ArrayList<>();
    for (Outage outage : outages) {
      if (outage.startMs() < startMs) {
        updated.add(new Outage(outage.startMs(), Math.min(outage.endMs(), startMs)));
      }
    }
    if (heartbeat.outageMs() > 0) {
      if (updated.size() == MAX_OUTAGE_COUNT) {
        // The shortest of the older half, so that neither a long nor a recent outage is lost.
        updated.remove(
            Collections.min(
                updated.subList(0, MAX_OUTAGE_COUNT / 2),
                Comparator.comparingLong(outage -> outage.endMs() - outage.startMs())));
      }
      updated.add(new Outage(startMs, heartbeat.atMs()));
    }
    return new OutageHistory(
        Math.min(firstHeartbeatAtMs, heartbeat.atMs()), heartbeat.atMs(), List.copyOf(updated));
  }
}
