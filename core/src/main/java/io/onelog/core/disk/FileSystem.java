package io.onelog.core.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory. Paths are relative to it and separated by {@code /}. Creating, renaming
 * or deleting a file is durable only after {@link #syncDirectory} on its parent.
 */
public interface FileSystem {
  /** Returns a new executor whose callbacks run on the node's main loop. */
  IoExecutor createExecutor(String name);

  /** Returns the alignment of positions, lengths and buffers that direct I/O requires. */
  int getBlockSize();

  /** Returns a zeroed buffer that is aligned for direct I/O. */
  ByteBuffer allocateAligned(int capacity);

  /**
   * Opens {@code path} for reading and writing, and creates it if it is missing.
   *
   * @param direct whether to bypass the page cache, which requires aligned I/O
   */
  DiskFile open(String path, boolean direct) throws IOException;

  /** Like {@link #open}, but throws {@link NoSuchFileException} if {@code path} is missing. */
  default DiskFile openForReading(String path, boolean direct) throws IOException {
    if (!exists(path)) {
      throw new NoSuchFileException(path);
    }
    return open(path, direct);
  }

  /** Returns false only if {@code path} is known to be missing. A failed lookup throws. */
  boolean exists(String path) throws IOException;

  /** Returns the sorted names in {@code directory}, or none if it is missing. The root is "". */
  List<String> list(String directory) throws IOException;

  /** Durably creates {@code directory} and its missing parents. */
  void createDirectories(String directory) throws IOException;

  /** Atomically renames a file, replacing {@code target}. */
  void rename(String source, String target) throws IOException;

  /** Deletes a file, or a directory with its contents. A missing path is no error. */
  void delete(String path) throws IOException;

  void syncDirectory(String directory) throws IOException;

  long getFreeBytes() throws IOException;

  /** Returns the space that all files on the same disk occupy. */
  long getUsedBytes() throws IOException;

  /** Returns the contents of {@code path}, or null if it is missing. */
  default byte @Nullable [] readFile(String path) throws IOException {
    if (!exists(path)) {
      return null;
    }
    try (DiskFile file = openForReading(path, false)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(contents, 0);
      return contents.array();
    }
  }

  /** Atomically and durably replaces {@code path} with the remaining bytes of {@code contents}. */
  default void replaceFile(String path, ByteBuffer contents) throws IOException {
    String temporaryPath = path + ".tmp";
    try (DiskFile file = open(temporaryPath, false)) {
      file.truncate(0);
      file.write(contents, 0);
      file.sync();
    }
    rename(temporaryPath, path);
    syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }
}
