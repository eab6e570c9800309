package io.onelog.session.server.shard.connection;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.SessionConfig;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * How long a CONNECT may have waited in a gateway that cannot report its {@link WaitingConnects}.
 * No session expires that was alive at the last contact with such a gateway, until the gateway is
 * back, has restarted, or has lost its lease. See journal/3802-expiry-behind-silent-gateway.md.
 */
final class SilentGateways {
  /** The time since the last contact before a gateway's channel was closed. */
  private record Silence(long gatewayId, long startNanos, long contactTick, long endTick) {}

  private record OpenChannel(GatewayChannel channel, long openedTick, long firstContactTick) {}

  private final EventLoop loop;
  private final long leaseTickCount;

  /** A gateway resets a channel sooner than this unless it gets answers. */
  private final long confirmationTickCount;

  /** An open channel counts as silent once its heartbeat is this old. */
  private final long maxContactAgeNanos;

  /** A gateway whose contacts are at most this far apart has missed no heartbeat. */
  private final long maxContactGapTickCount;

  private final Map<Endpoint, OpenChannel> openChannels = new HashMap<>();
  private final Map<Endpoint, Silence> silences = new HashMap<>();
  private long writableTickCount;

  /** Whether {@link #oldestContactNanos} is of this tick. Most ticks visit no channel. */
  private boolean isContactCurrent;

  private long oldestContactNanos;

  SilentGateways(EventLoop loop, SessionConfig.Timeouts timeouts) {
    this.loop = loop;
    Duration heartbeatInterval = timeouts.heartbeatInterval();
    leaseTickCount = SessionConfig.GATEWAY_LEASE_DURATION.dividedBy(timeouts.tickInterval());
    confirmationTickCount =
        timeouts
            .requestTimeout()
            .plus(heartbeatInterval.multipliedBy(2))
            .dividedBy(timeouts.tickInterval());
    maxContactAgeNanos = heartbeatInterval.toNanos() * 5 / 4;
    maxContactGapTickCount = heartbeatInterval.multipliedBy(2).dividedBy(timeouts.tickInterval());
  }

  void onChannelOpened(GatewayChannel channel) {
    openChannels.put(
        channel.getGateway(),
        new OpenChannel(channel, writableTickCount, channel.getContactTick()));
    silences.computeIfPresent(
        channel.getGateway(),
        (_, silence) -> silence.gatewayId() == channel.getGatewayId() ? silence : null);
    isContactCurrent = false;
  }

  void onChannelClosed(GatewayChannel channel) {
    openChannels.remove(channel.getGateway());
    silences.putIfAbsent(
        channel.getGateway(),
        new Silence(
            channel.getGatewayId(),
            convertContactNanos(channel),
            channel.getContactTick(),
            writableTickCount + leaseTickCount));
    isContactCurrent = false;
  }

  /** Must be called at every tick. */
  void countTick(boolean isWritable) {
    isContactCurrent = false;
    if (isWritable) {
      writableTickCount++;
      silences
          .entrySet()
          .removeIf(
              entry ->
                  entry.getValue().endTick() < writableTickCount || hasReturned(entry.getKey()));
    }
  }

  long getMaxAgeMs() {
    long nowNanos = loop.getMonotonicNanos();
    if (!isContactCurrent) {
      isContactCurrent = true;
      oldestContactNanos = Long.MAX_VALUE;
      for (OpenChannel open : openChannels.values()) {
        long contactNanos = convertContactNanos(open.channel());
        if (nowNanos - contactNanos > maxContactAgeNanos) {
          oldestContactNanos = Math.min(oldestContactNanos, contactNanos);
        }
      }
      for (Silence silence : silences.values()) {
        oldestContactNanos = Math.min(oldestContactNanos, silence.startNanos());
      }
    }
    return Duration.ofNanos(nowNanos - Math.min(oldestContactNanos, nowNanos)).toMillis();
  }

  /**
   * Returns the age of the silence from which the gateway of {@code channel} is back, or 0. Neither
   * a mere reset of the channel nor a pause of this leader, which counts no ticks, is such a
   * silence.
   */
  long getAgeMs(GatewayChannel channel) {
    Silence silence = silences.get(channel.getGateway());
    OpenChannel open = openChannels.get(channel.getGateway());
    return silence == null
            || open == null
            || open.firstContactTick() - silence.contactTick() <= maxContactGapTickCount
        ? 0
        : Math.max(0, Duration.ofNanos(loop.getMonotonicNanos() - silence.startNanos()).toMillis());
  }

  private boolean hasReturned(Endpoint gateway) {
    OpenChannel open = openChannels.get(gateway);
    return open != null && writableTickCount - open.openedTick() > confirmationTickCount;
  }

  private static long convertContactNanos(GatewayChannel channel) {
    return channel.getClock().toLeaderNanos(channel.getContactNanos());
  }
}
