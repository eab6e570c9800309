package io.onelog.session.server.shard.connection;

import io.onelog.session.SessionConfig;
import java.util.Collection;
import java.util.List;

/**
 * Measures the silence of one leader's channels in ticks, so that a pause of its node closes none.
 */
public final class SilenceTimer {

  private final long timeoutTickCount;
  private long currentTick;

  /** No channel has been silent since before this tick. */
  private long oldestContactTick;

  public SilenceTimer(SessionConfig.Timeouts timeouts) {
    timeoutTickCount = timeouts.requestTimeout().dividedBy(timeouts.tickInterval());
  }

  /**
   * Counts a tick, and returns those {@code channels} that have timed out. Most ticks visit none.
   */
  public List<GatewayChannel> countTick(Collection<GatewayChannel> channels) {
    if (++currentTick - oldestContactTick <= timeoutTickCount) {
      return List.of();
    }
    oldestContactTick =
        channels.stream().mapToLong(GatewayChannel::getContactTick).min().orElse(currentTick);
    return channels.stream().filter(channel -> hasTimedOut(channel.getContactTick())).toList();
  }

  long getCurrentTick() {
    return currentTick;
  }

  boolean hasTimedOut(long contactTick) {
    return currentTick - contactTick > timeoutTickCount;
  }
}
