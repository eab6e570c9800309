package io.onelog.bench.device;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.onelog.bench.workload.GeneratorMode;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * A device loop that, at a high rate and in {@link GeneratorMode#POLL}, sleeps on a timer between
 * polls instead of on its sockets.
 *
 * <p>Over loopback, the sender of a packet pays for waking its receiver, so a broker would be
 * charged for the generator's thread wake-ups, which real devices do not cause. The timer adds up
 * to one interval to each measured latency, for every broker alike. See
 * journal/17-steady-state-cpu.md.
 */
final class PollingEventLoop extends SingleThreadIoEventLoop {
  private static final long FAST_INTERVAL_NANOS = 400_000;
  private static final long FAST_READINGS_PER_SECOND = 4_000;

  /** For one of a fleet's many simulators, whose gateways poll at a still longer interval. */
  private static final long SLOW_INTERVAL_NANOS = 2_000_000;

  private static final long SLOW_READINGS_PER_SECOND = 1_000;

  /** For a generator that has no more loops to add, and competes with the broker for cores. */
  private static final long PEAK_INTERVAL_NANOS = 1_000_000;

  private static final long PEAK_READINGS_PER_SECOND = 11_000;

  private final boolean usesTimer;
  private final long intervalNanos;
  private long nextPollNanos = System.nanoTime();

  PollingEventLoop(
      IoEventLoopGroup group,
      Executor executor,
      IoHandlerFactory handlers,
      GeneratorMode mode,
      long readingsPerSecond) {
    super(group, executor, handlers);
    usesTimer = mode == GeneratorMode.POLL && readingsPerSecond >= SLOW_READINGS_PER_SECOND;
    intervalNanos = chooseIntervalNanos(readingsPerSecond);
  }

  private static long chooseIntervalNanos(long readingsPerSecond) {
    if (readingsPerSecond >= PEAK_READINGS_PER_SECOND) {
      return PEAK_INTERVAL_NANOS;
    }
    return readingsPerSecond >= FAST_READINGS_PER_SECOND
        ? FAST_INTERVAL_NANOS
        : SLOW_INTERVAL_NANOS;
  }

  @Override
  protected int runIo() {
    if (usesTimer) {
      LockSupport.parkNanos(nextPollNanos - System.nanoTime());
      nextPollNanos = System.nanoTime() + intervalNanos;
    }
    return super.runIo();
  }
}
