package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * Syncs a directory that another thread changes without notice, unless its modification time proves
 * that the last sync covers it. Thread-safe.
 */
final class DirectorySyncer {
  /** Changes that are closer together than this may get the same modification time. */
  private static final Duration TIMESTAMP_RESOLUTION = Duration.ofMillis(50);

  /** The same on a file system that stores whole seconds. */
  private static final Duration COARSE_TIMESTAMP_RESOLUTION = Duration.ofSeconds(3);

  private final Path directory;
  private Instant modificationTime = Instant.MIN;
  private long observedAtNanos;
  private boolean isSynced;

  DirectorySyncer(Path directory) {
    this.directory = directory;
  }

  /** Blocks until every creation, rename and deletion that preceded this call is durable. */
  synchronized void syncChanges() throws IOException {
    Instant currentTime = Files.getLastModifiedTime(directory).toInstant();
    long nowNanos = System.nanoTime();
    if (!currentTime.equals(modificationTime)) {
      modificationTime = currentTime;
      observedAtNanos = nowNanos;
      isSynced = false;
    }
    if (!isSynced) {
      VoterDirectories.syncPath(directory);
      Duration resolution =
          currentTime.equals(Instant.ofEpochSecond(currentTime.getEpochSecond()))
              ? COARSE_TIMESTAMP_RESOLUTION
              : TIMESTAMP_RESOLUTION;
      isSynced = nowNanos - observedAtNanos > resolution.toNanos();
    }
  }
}
