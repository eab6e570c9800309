package io.onelog.session.client;

import java.time.Duration;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides from the round trips of heartbeats whether a gateway's channels are <em>paced</em>. With
 * many storage nodes nearly every request and event is a packet of its own. While those packets
 * queue, sending them together costs less time than it saves. See
 * journal/2804-pacing-congested-channels.md.
 */
final class CongestionDetector {
  /** With fewer nodes, a busy gateway's frames are large without pacing. */
  private static final int MIN_NODE_COUNT = 6;

  private static final long START_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long END_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  /** One slow interval may be a pause of the gateway itself. */
  private static final int START_INTERVAL_COUNT = 2;

  private static final int END_INTERVAL_COUNT = 10;

  /** The rise of a base round trip per sample, by which it follows a lasting change of the path. */
  private static final long BASE_DRIFT_NANOS = Duration.ofMillis(1).toNanos() / 4;

  private final Long2LongHashMap baseRoundTripsByNodeId = new Long2LongHashMap(Long.MAX_VALUE / 2);
  private final Long2LongHashMap queuingDelaysByNodeId = new Long2LongHashMap(Long.MAX_VALUE);
  private boolean isCongested;

  /** The consecutive intervals whose delay contradicts {@link #isCongested}. */
  private int contraryIntervalCount;

  /** Returns the part of the round trip that is queuing delay. */
  long recordRoundTrip(int nodeId, long roundTripNanos) {
    long baseNanos =
        Math.min(roundTripNanos, baseRoundTripsByNodeId.get(nodeId) + BASE_DRIFT_NANOS);
    baseRoundTripsByNodeId.put(nodeId, baseNanos);
    queuingDelaysByNodeId.put(nodeId, roundTripNanos - baseNanos);
    return roundTripNanos - baseNanos;
  }

  /** Ends a heartbeat interval, and returns whether the next one is paced. */
  boolean endInterval() {
    long[] delays = queuingDelaysByNodeId.values().stream().mapToLong(Long::longValue).toArray();
    queuingDelaysByNodeId.clear();
    Arrays.sort(delays);
    // The median ignores slow nodes, and a slow site of three.
    long delayNanos = delays.length < MIN_NODE_COUNT ? 0 : delays[(delays.length - 1) / 2];
    boolean isContrary =
        isCongested ? delayNanos < END_DELAY_NANOS : delayNanos > START_DELAY_NANOS;
    contraryIntervalCount = isContrary ? contraryIntervalCount + 1 : 0;
    if (contraryIntervalCount == (isCongested ? END_INTERVAL_COUNT : START_INTERVAL_COUNT)) {
      isCongested = !isCongested;
      contraryIntervalCount = 0;
    }
    return isCongested;
  }
}
