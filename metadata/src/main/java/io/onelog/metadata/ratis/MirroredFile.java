package io.onelog.metadata.ratis;

import io.onelog.metadata.consensus.ChecksumFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A small value in two files, each a {@link ChecksumFrame}, that are overwritten one after the
 * other. So a write is atomic and needs no free space, and damage to one file loses nothing. All
 * methods block.
 */
final class MirroredFile {
  private static final int FILE_BYTES = 4096;

  private final VoterDisk disk;
  private final List<Path> paths;

  MirroredFile(VoterDisk disk, Path path) {
    this.disk = disk;
    this.paths = List.of(path, path.resolveSibling(path.getFileName() + "-mirror"));
  }

  /**
   * Returns the value, or null if none has been written.
   *
   * @throws IOException if no existing file is intact
   */
  synchronized byte @Nullable [] readValue() throws IOException {
    List<Path> existingPaths = paths.stream().filter(disk::mayExist).toList();
    for (Path path : existingPaths) {
      byte[] value = ChecksumFrame.unwrap(disk.readFile(path));
      if (value != null) {
        return value;
      }
    }
    if (existingPaths.isEmpty()) {
      return null;
    }
    throw new IOException("checksum mismatch in " + existingPaths);
  }

  /** Durably stores {@code value}. Only the first call allocates space. */
  synchronized void writeValue(byte[] value) throws IOException {
    byte[] frame = ChecksumFrame.wrap(value).array();
    byte[] contents = Arrays.copyOf(frame, Math.max(frame.length, FILE_BYTES));
    for (Path path : paths) {
      if (!disk.mayExist(path)) {
        disk.replaceFile(path, contents);
      } else if (!Arrays.equals(disk.readFile(path), contents)) {
        // An equal file is left alone, because it may be the only intact one.
        disk.overwriteFile(path, contents);
      }
    }
  }
}
