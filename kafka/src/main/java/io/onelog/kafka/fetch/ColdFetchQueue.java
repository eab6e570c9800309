package io.onelog.kafka.fetch;

import io.onelog.core.loop.NearestFirstQueue;
import io.onelog.core.net.OutputBufferPool;

/** Bounds the fetches of all I/O loops that hold records read from disk. */
final class ColdFetchQueue {
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  private final OutputBufferPool buffers;
  private final NearestFirstQueue<FetchOperation> waiting = new NearestFirstQueue<>();
  private int freePermitCount;

  /** The buffers hold one response per permit, and at most {@code maxBufferedBytes}. */
  ColdFetchQueue(FetchConfig config, long maxBufferedBytes) {
    freePermitCount = config.maxColdFetches();
    int bufferBytes = Math.clamp(config.maxResponseBytes() / 4, 1, MAX_BUFFER_BYTES);
    long poolBytes = Math.min(maxBufferedBytes, (long) freePermitCount * config.maxResponseBytes());
    buffers = new OutputBufferPool(bufferBytes, (int) (poolBytes / bufferBytes));
  }

  OutputBufferPool getBuffers() {
    return buffers;
  }

  /** Calls {@link FetchOperation#grantPermit} once a permit is free. */
  synchronized void addFetch(FetchOperation fetch, long lagRecords) {
    waiting.add(fetch, lagRecords);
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
      waiting.removeNext().grantPermit();
    }
  }
}
