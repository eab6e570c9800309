package io.onelog.storage.log;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.DiskFullException;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.segment.DataPaths;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty, allocated file that is deleted when another program has filled the disk. Retention
 * needs that space for snapshots.
 */
final class ReserveFile {
  private static final Logger LOG = LoggerFactory.getLogger(ReserveFile.class);
  static final String PATH = "reserve";
  private static final int SIZE_DIVISOR = 8;
  private static final long MAX_SIZE_BYTES = 64 << 20;

  private final FileSystem fileSystem;
  private final long minFreeBytes;
  private final long sizeBytes;

  ReserveFile(FileSystem fileSystem, long minFreeBytes) {
    this.fileSystem = fileSystem;
    this.minFreeBytes = minFreeBytes;
    this.sizeBytes = Math.min(MAX_SIZE_BYTES, minFreeBytes / SIZE_DIVISOR);
  }

  /**
   * Fails unless writing {@code byteCount} bytes leaves the reserve, released or not. It blocks.
   */
  void checkSpaceFor(long byteCount) throws IOException {
    // In this order, a concurrent release cannot make the reserve count as free space.
    long freeBytes = fileSystem.getFreeBytes();
    long releasedBytes = fileSystem.exists(PATH) ? 0 : sizeBytes;
    if (freeBytes - releasedBytes < byteCount) {
      throw new DiskFullException(DataPaths.SHARDS);
    }
  }

  /** Deletes or creates the file as {@code freeBytes} requires. It blocks. */
  void adjustTo(long freeBytes) throws IOException {
    if (fileSystem.exists(PATH)) {
      if (freeBytes < sizeBytes) {
        LOG.warn("Releasing the disk reserve of {} bytes: freeBytes={}", sizeBytes, freeBytes);
        fileSystem.delete(PATH);
      }
    } else if (freeBytes - sizeBytes >= minFreeBytes) {
      try (DiskFile file = fileSystem.open(PATH, false)) {
        file.allocate(sizeBytes);
      } catch (DiskFullException _) {
        fileSystem.delete(PATH);
      }
    }
  }
}
