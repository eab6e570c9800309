package io.onelog.kafka.fetch;

import java.util.LinkedHashSet;

/**
 * Bounds the fetches of all I/O loops that hold records read from disk. A connection has one fetch
 * at a time, so admission in arrival order shares the disk equally among connections.
 */
final class ColdFetchQueue {
  private final LinkedHashSet<FetchOperation> waiting = new LinkedHashSet<>();
  private int freePermitCount;

  ColdFetchQueue(int permitCount) {
    this.freePermitCount = permitCount;
  }

  /** Calls {@link FetchOperation#grantPermit} once a permit is free. */
  synchronized void addFetch(FetchOperation fetch) {
    waiting.add(fetch);
    admitFetches();
  }

  synchronized void removeFetch(FetchOperation fetch) {
    waiting.remove(fetch);
  }

  synchronized void releasePermit() {
    freePermitCount++;
    admitFetches();
  }

  private void admitFetches() {
    while (freePermitCount > 0 && !waiting.isEmpty()) {
      freePermitCount--;
      waiting.removeFirst().grantPermit();
    }
  }
}
