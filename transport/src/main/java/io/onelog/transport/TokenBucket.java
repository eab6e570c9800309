package io.onelog.transport;

/** Allows events at a rate, with a burst of one second's worth. Not thread-safe. */
public final class TokenBucket {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final long intervalNanos;

  /** The time at which the bucket will be full again. */
  private long fullNanos = Long.MIN_VALUE;

  public TokenBucket(int tokensPerSecond) {
    this.intervalNanos = NANOS_PER_SECOND / tokensPerSecond;
  }

  /** Returns whether at least half of the tokens are left. */
  public boolean isHalfFull(long nowNanos) {
    return Math.max(fullNanos, nowNanos) + intervalNanos - nowNanos <= NANOS_PER_SECOND / 2;
  }

  /** Takes a token and returns true, or returns false if there is none. */
  public boolean tryAcquire(long nowNanos) {
    long nextFullNanos = Math.max(fullNanos, nowNanos) + intervalNanos;
    if (nextFullNanos - nowNanos > NANOS_PER_SECOND) {
      return false;
    }
    fullNanos = nextFullNanos;
    return true;
  }
}
