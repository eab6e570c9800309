package io.onelog.session.server.shard.connection;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.SessionRequest.ReportWaitingConnects;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * How long a CONNECT may have waited without this leader knowing its client id. Timers apply only
 * the deadlines that preceded its arrival. Reports age in writable ticks, so they outlast an outage
 * and the reset of their channel, and a lost gateway delays the timers only briefly.
 */
final class WaitingConnects {
  /** Stands for the gateways that have yet to report the connects of an outage. */
  private static final long OUTAGE_ID = Long.MIN_VALUE;

  private record Report(long arrivalNanos, long endTick) {}

  private final EventLoop loop;
  private final long reportTickCount;
  private final long outageTickCount;
  private final long maxTickGapNanos;
  private final Map<Long, Report> reportsByGatewayId = new HashMap<>();
  private long writableTickCount;
  private long lastWritableTickNanos;
  private boolean wasWritable = true;
  private long oldestArrivalNanos = ReportWaitingConnects.NONE;

  WaitingConnects(EventLoop loop, SessionConfig.Timeouts timeouts) {
    this.loop = loop;
    reportTickCount = countReportTicks(timeouts);
    outageTickCount =
        timeouts.heartbeatInterval().multipliedBy(2).dividedBy(timeouts.tickInterval());
    maxTickGapNanos =
        timeouts.tickInterval().plus(timeouts.heartbeatInterval().dividedBy(2)).toNanos();
    lastWritableTickNanos = loop.getMonotonicNanos();
  }

  /** Returns the writable ticks for which a report holds the timers. */
  static long countReportTicks(SessionConfig.Timeouts timeouts) {
    return timeouts.requestTimeout().dividedBy(timeouts.tickInterval());
  }

  void addReport(GatewayChannel channel, ReportWaitingConnects report) {
    if (report.oldestArrivalNanos() == ReportWaitingConnects.NONE) {
      reportsByGatewayId.remove(channel.getGatewayId());
    } else {
      putReport(
          channel.getGatewayId(),
          channel.getClock().toLeaderNanos(report.oldestArrivalNanos()),
          reportTickCount);
    }
  }

  /** Must be called at every tick. A long gap between two is a pause of this process. */
  void countTick(boolean isWritable) {
    long nowNanos = loop.getMonotonicNanos();
    if (isWritable) {
      writableTickCount++;
      reportsByGatewayId.values().removeIf(report -> report.endTick() < writableTickCount);
      if (!wasWritable || nowNanos - lastWritableTickNanos > maxTickGapNanos) {
        putReport(OUTAGE_ID, lastWritableTickNanos, outageTickCount);
      }
      lastWritableTickNanos = nowNanos;
      oldestArrivalNanos =
          reportsByGatewayId.values().stream()
              .mapToLong(Report::arrivalNanos)
              .reduce(ReportWaitingConnects.NONE, Math::min);
    }
    wasWritable = isWritable;
  }

  long getMaxAgeMs() {
    long nowNanos = loop.getMonotonicNanos();
    boolean isInOutage = !wasWritable || nowNanos - lastWritableTickNanos > maxTickGapNanos;
    long sinceNanos = Math.min(oldestArrivalNanos, isInOutage ? lastWritableTickNanos : nowNanos);
    return Duration.ofNanos(nowNanos - Math.min(sinceNanos, nowNanos)).toMillis();
  }

  private void putReport(long gatewayId, long arrivalNanos, long tickCount) {
    reportsByGatewayId.put(gatewayId, new Report(arrivalNanos, writableTickCount + tickCount));
    oldestArrivalNanos = Math.min(oldestArrivalNanos, arrivalNanos);
  }
}
