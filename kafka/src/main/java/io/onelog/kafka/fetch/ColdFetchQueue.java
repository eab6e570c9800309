package io.onelog.kafka.fetch;

import io.onelog.core.loop.EventLoop;
import java.util.LinkedHashSet;

/**
 * Bounds the fetches that hold records read from disk. A connection has one fetch at a time, so
 * admission in arrival order shares the disk equally among connections.
 */
final class ColdFetchQueue {
  private final EventLoop loop;
  private final LinkedHashSet<FetchOperation> waiting = new LinkedHashSet<>();
  private int freePermitCount;

  ColdFetchQueue(EventLoop loop, int permitCount) {
    this.loop = loop;
    this.freePermitCount = permitCount;
  }

  /** Calls {@link FetchOperation#readFromDisk} once a permit is free. */
  void addFetch(FetchOperation fetch) {
    waiting.add(fetch);
    admitFetches();
  }

  void removeFetch(FetchOperation fetch) {
    waiting.remove(fetch);
  }

  void releasePermit() {
    freePermitCount++;
    loop.execute(this::admitFetches);
  }

  private void admitFetches() {
    while (freePermitCount > 0 && !waiting.isEmpty()) {
      freePermitCount--;
      waiting.removeFirst().readFromDisk();
    }
  }
}
