package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The zeroed files that become the next segments. Purged segments return here, so the log needs no
 * free space. Thread-safe, and all methods block.
 */
final class SpareSegments {
  private static final String NAME_PREFIX = "spare-segment-";

  /** One is taken at a roll, and the other lasts while a snapshot releases the closed segment. */
  private static final int SPARE_COUNT = 2;

  private final VoterDisk disk;
  private final Path directory;
  private final int segmentBytes;
  private final BlockingQueue<Path> zeroedFiles = new LinkedBlockingQueue<>();
  private final Queue<Path> dirtyFiles;

  SpareSegments(VoterDisk disk, Path directory, int segmentBytes) throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.dirtyFiles = new ArrayDeque<>(disk.listFiles(directory, NAME_PREFIX));
  }

  /**
   * Returns a zeroed file, which the caller renames, or null if there is none within {@code
   * timeout}.
   */
  @Nullable Path takeFile(Duration timeout) throws InterruptedException {
    return zeroedFiles.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Durably removes {@code segment} from the log, and keeps its blocks if a spare is missing. */
  synchronized void recycleSegment(Path segment) throws IOException {
    if (zeroedFiles.size() >= SPARE_COUNT) {
      disk.deleteFile(segment);
      disk.syncDirectory(directory);
    } else {
      Path file = disk.findUnusedPath(directory, NAME_PREFIX);
      disk.moveFile(segment, file);
      disk.syncDirectory(directory);
      dirtyFiles.add(file);
    }
  }

  /** Zeroes or creates files until all spares exist. Calls must not overlap. */
  void allocateSpares() throws IOException {
    for (Path file = selectDirtyFile(); file != null; file = selectDirtyFile()) {
      disk.writeZeros(file, 0, segmentBytes);
      synchronized (this) {
        dirtyFiles.remove(file);
        zeroedFiles.add(file);
      }
    }
  }

  /** Returns the file that lacks the fewest blocks, or null if all spares exist. */
  private synchronized @Nullable Path selectDirtyFile() throws IOException {
    if (zeroedFiles.size() >= SPARE_COUNT) {
      while (!dirtyFiles.isEmpty()) {
        disk.deleteFile(dirtyFiles.remove());
      }
      return null;
    }
    if (dirtyFiles.isEmpty()) {
      Path file = disk.findUnusedPath(directory, NAME_PREFIX);
      disk.createFile(file);
      dirtyFiles.add(file);
    }
    return Collections.max(dirtyFiles, Comparator.comparingLong(disk::getSize));
  }
}
