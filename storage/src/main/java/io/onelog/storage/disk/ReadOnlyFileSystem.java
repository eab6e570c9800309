package io.onelog.storage.disk;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The data directory of a stopped node, in which every change fails. While it is open, a shared
 * lock keeps a node from starting on the directory.
 */
public final class ReadOnlyFileSystem implements FileSystem, Closeable {
  private final Path root;
  private final @Nullable FileChannel lock;

  private ReadOnlyFileSystem(Path root, @Nullable FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Opens {@code directory}, or throws if it is missing or a node is running on it. */
  public static ReadOnlyFileSystem open(Path directory) throws IOException {
    if (!LocalFileSystem.isPresent(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
    Path lockFile = directory.resolve(LocalFileSystem.LOCK_FILE);
    if (!LocalFileSystem.isPresent(lockFile)) {
      return new ReadOnlyFileSystem(directory, null);
    }
    FileChannel lock = FileChannel.open(lockFile, StandardOpenOption.READ);
    if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
      lock.close();
      throw new IOException("a node is running on " + directory + "; stop it first");
    }
    return new ReadOnlyFileSystem(directory, lock);
  }

  /** Opens {@code directory}, which may be missing, or change under a running node. */
  public static ReadOnlyFileSystem openWithoutLock(Path directory) {
    return new ReadOnlyFileSystem(directory, null);
  }

  @Override
  public int getBlockSize() {
    return LocalFileSystem.BLOCK_SIZE;
  }

  /** Reads go through the page cache, so the buffer needs no alignment. */
  @Override
  public ByteBuffer allocateAligned(int capacity) {
    return ByteBuffer.allocateDirect(capacity);
  }

  @Override
  public DiskFile openForReading(String path, boolean direct) throws IOException {
    Path file = root.resolve(path);
    return new LocalFile(file, FileChannel.open(file, StandardOpenOption.READ), false);
  }

  @Override
  public boolean exists(String path) throws IOException {
    return LocalFileSystem.isPresent(root.resolve(path));
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return LocalFileSystem.listDirectory(root.resolve(directory));
  }

  @Override
  public long getFreeBytes() {
    return 0;
  }

  @Override
  public long getUsedBytes() {
    return 0;
  }

  @Override
  public IoExecutor createExecutor(String name) {
    throw new UnsupportedOperationException("a read-only file system has no loop");
  }

  @Override
  public DiskFile open(String path, boolean direct) throws IOException {
    throw createRefusal(path);
  }

  @Override
  public void createDirectories(String directory) throws IOException {
    throw createRefusal(directory);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    throw createRefusal(source);
  }

  @Override
  public void delete(String path) throws IOException {
    throw createRefusal(path);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    throw createRefusal(directory);
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
  }

  private IOException createRefusal(String path) {
    return new IOException(root.resolve(path) + " is open for reading only");
  }
}
