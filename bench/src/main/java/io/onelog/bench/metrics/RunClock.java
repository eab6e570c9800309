package io.onelog.bench.metrics;

/** A worker's estimate of the coordinator's monotonic clock. Readable from any thread. */
public final class RunClock {
  private volatile long offsetNanos;
  private volatile long startNanos;

  /** Returns the time since the start of the run; negative while the start is in the future. */
  public long getElapsedNanos() {
    return System.nanoTime() + offsetNanos - startNanos;
  }

  /** Sets the start of the run, on the coordinator's clock. */
  public void setStartNanos(long startNanos) {
    this.startNanos = startNanos;
  }

  /**
   * Applies a probe: the coordinator read {@code remoteNanos} between the local times {@code
   * sentNanos} and {@code receivedNanos}. The offset changes only if the probe contradicts it. It
   * therefore stays exactly zero on the coordinator's machine, is not disturbed by a slow probe,
   * and elsewhere follows drift with an error below one round trip.
   */
  public void applyProbe(long sentNanos, long remoteNanos, long receivedNanos) {
    long offset = offsetNanos;
    offsetNanos = Math.clamp(offset, remoteNanos - receivedNanos, remoteNanos - sentNanos);
  }
}
