package io.onelog.tiering;

import io.onelog.tiering.format.ObjectWriter;
import io.onelog.tiering.keys.KeyIndexConfig;
import io.onelog.tiering.read.RemoteReadConfig;
import java.time.Duration;

/**
 * The sizes and intervals of tiering. Only {@code deletedStreamRetention} affects what is deleted.
 *
 * @param rangeBytes the uncompressed size of an object, unless a stream's segments are smaller. A
 *     loop holds less than twice as much in memory.
 * @param blockBytes the uncompressed size of the parts of an object that are read independently
 * @param manifestRangeCount the ranges of one level that a manifest replaces in the remote index
 * @param maxConnections the requests that a node sends to the store at once
 * @param uploadInterval how long a committed record waits for its range to fill
 * @param checkInterval the time between two checks of the store, and the pause after a failed
 *     upload
 * @param collectionInterval the time between two searches for a shard's obsolete objects
 * @param requestTimeout how long a request to the store may take, with its retries
 * @param deletedStreamRetention how long the objects of a deleted stream remain
 * @param keys the local index by key, which a node without a store has too
 */
public record TieringServiceConfig(
    int rangeBytes,
    int blockBytes,
    int manifestRangeCount,
    int maxConnections,
    Duration uploadInterval,
    Duration checkInterval,
    Duration collectionInterval,
    Duration requestTimeout,
    Duration deletedStreamRetention,
    RemoteReadConfig reads,
    KeyIndexConfig keys) {
  public static final TieringServiceConfig DEFAULT =
      new TieringServiceConfig(
          32 << 20,
          ObjectWriter.DEFAULT_BLOCK_BYTES,
          16,
          64,
          Duration.ofMinutes(1),
          Duration.ofSeconds(5),
          Duration.ofMinutes(10),
          Duration.ofMinutes(1),
          Duration.ofDays(1),
          RemoteReadConfig.DEFAULT,
          KeyIndexConfig.DEFAULT);

  /** Returns the time between two backups of a shard or of the controller. */
  public Duration getBackupInterval() {
    return uploadInterval.multipliedBy(2);
  }
}
