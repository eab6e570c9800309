package io.onelog.session.server.state;

/** Counts a shard's offline sessions by the binary logarithm of their expiry interval. */
final class ExpiryHistogram {
  private final int[] sessionCounts = new int[Long.SIZE];

  /** Has the bit of each nonzero element of {@link #sessionCounts}. */
  private long usedBuckets;

  /** Adds {@code delta} to the count for {@code session}, if its expiry interval is running. */
  void countSession(Session session, int delta) {
    long bucket = Long.highestOneBit(session.getExpirySeconds());
    if (bucket != 0 && session.getConnectionState() instanceof ConnectionState.Offline) {
      int index = Long.numberOfTrailingZeros(bucket);
      sessionCounts[index] += delta;
      usedBuckets = sessionCounts[index] == 0 ? usedBuckets & ~bucket : usedBuckets | bucket;
    }
  }

  /** Returns the shortest interval, rounded down to a power of two, or 0 if none is running. */
  long getMinExpirySeconds() {
    return Long.lowestOneBit(usedBuckets);
  }
}
