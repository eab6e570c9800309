package io.onelog.kafka.fetch;

import io.onelog.core.net.OutputBufferPool;
import java.util.LinkedHashSet;

/**
 * Bounds the fetches of all I/O loops that hold records read from disk. A connection has one fetch
 * at a time, so admission in arrival order shares the disk equally among connections.
 */
final class ColdFetchQueue {
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  private final OutputBufferPool buffers;
  private final LinkedHashSet<FetchOperation> waiting = new LinkedHashSet<>();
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
