package io.onelog.core.time;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.onelog.core.os.NativeFunction;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that includes the time for which the host was suspended, which {@link
 * System#nanoTime} omits. Thread-safe.
 */
public final class BootClock {
  private static final int CLOCK_MONOTONIC = 1;
  private static final int CLOCK_BOOTTIME = 7;

  /** The kernel runs for longer than this to suspend and resume a host. */
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  /** A sparse gateway calls it at nearly every wake-up. */
  private static final MethodHandle GET_TIME =
      new NativeFunction("clock_gettime", List.of(JAVA_INT, ADDRESS), Linker.Option.critical(true))
          .getHandle();

  private final LongSupplier monotonicNanos;
  private final LongSupplier suspendedNanos;
  private final AtomicLong offsetNanos;
  private volatile long refreshNanos;

  /** {@code suspendedNanos} may underestimate the sum of all suspensions. */
  BootClock(LongSupplier monotonicNanos, LongSupplier suspendedNanos) {
    this.monotonicNanos = monotonicNanos;
    this.suspendedNanos = suspendedNanos;
    refreshNanos = monotonicNanos.getAsLong();
    offsetNanos = new AtomicLong(suspendedNanos.getAsLong());
  }

  public static BootClock createForHost() {
    return new BootClock(
        System::nanoTime, () -> readNanos(CLOCK_BOOTTIME) - readNanos(CLOCK_MONOTONIC));
  }

  public long getNanos() {
    long nowNanos = monotonicNanos.getAsLong();
    if (nowNanos - refreshNanos >= REFRESH_INTERVAL_NANOS) {
      offsetNanos.accumulateAndGet(suspendedNanos.getAsLong(), Math::max);
      refreshNanos = nowNanos;
    }
    return nowNanos + offsetNanos.get();
  }

  private static long readNanos(int clockId) {
    long[] timespec = new long[2];
    int result;
    try {
      result = (int) GET_TIME.invokeExact(clockId, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("the native call clock_gettime failed", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime failed for clockId=" + clockId);
    }
    return TimeUnit.SECONDS.toNanos(timespec[0]) + timespec[1];
  }
}
