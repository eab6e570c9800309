package io.onelog.tiering.read;

import java.time.Duration;

/**
 * The limits of one shard loop's reads from the object store.
 *
 * @param cacheBytes the compressed blocks and the footers that stay in memory
 * @param maxRequestCount the requests in flight, of which read-ahead takes at most half
 * @param requestBytes the length up to which one request of a sequential reader grows
 * @param readAheadBytes the compressed bytes that are loaded ahead of a sequential reader
 * @param readTimeout after this time a read fails, while its blocks go on loading
 */
public record RemoteReadConfig(
    long cacheBytes,
    int maxRequestCount,
    int requestBytes,
    int readAheadBytes,
    Duration readTimeout) {
  public static final RemoteReadConfig DEFAULT =
      new RemoteReadConfig(32 << 20, 32, 1 << 20, 4 << 20, Duration.ofSeconds(5));
}
