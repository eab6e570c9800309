package io.onelog.metadata.clock;

/** A response, which its sender created between the request and {@code receivedAtMillis}. */
record ClockSample(ClockResponse response, long receivedAtMillis) {
  ClockState getState() {
    return response.state();
  }

  long getSentAtMillis() {
    return response.request().sentAtMillis();
  }

  ElapsedReport getElapsed() {
    return response.elapsed();
  }

  OffsetRange getHostOffset() {
    return computeOffset(response.hostMillis());
  }

  OffsetRange getClusterOffset() {
    return computeOffset(response.clusterMillis());
  }

  OffsetRange getContinuedOffset() {
    return computeOffset(getElapsed().continuedMillis());
  }

  /** Returns an offset that the sender's own wall clock or monotonic clock has reached. */
  long getReachedOffset() {
    return response.hasSeenAgreement()
        ? Math.max(getHostOffset().min(), getClusterOffset().min())
        : getHostOffset().min();
  }

  /** The extra millisecond on each side covers the truncation of both clocks. */
  private OffsetRange computeOffset(long remoteMillis) {
    return new OffsetRange(
        remoteMillis - receivedAtMillis - 1, remoteMillis - getSentAtMillis() + 1);
  }
}
