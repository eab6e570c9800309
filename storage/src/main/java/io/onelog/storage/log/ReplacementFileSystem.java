package io.onelog.storage.log;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.segment.DataPaths;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Redirects a store's paths to {@link #DIRECTORY} until {@link #replaceOriginal}, so that a new
 * store can run while the files of an unreadable one stay untouched. It is thread-safe.
 */
final class ReplacementFileSystem implements FileSystem {
  static final String DIRECTORY = DataPaths.ROOT + "-replacement";

  private final FileSystem delegate;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private boolean isRedirecting = true;

  ReplacementFileSystem(FileSystem delegate) {
    this.delegate = delegate;
  }

  /**
   * Moves the new store's files, which may be open, to their regular paths. A crash in between
   * leaves a store without a manifest, which recovery flags as damaged.
   *
   * @param archiveDirectory where to keep the original's files, or null to delete them
   */
  void replaceOriginal(@Nullable String archiveDirectory) throws IOException {
    lock.writeLock().lock();
    try {
      if (archiveDirectory != null) {
        moveFiles(DataPaths.ROOT, archiveDirectory);
      }
      delegate.delete(DataPaths.MANIFEST);
      delegate.syncDirectory(DataPaths.ROOT);
      for (String name : delegate.list(DataPaths.SHARDS)) {
        delegate.delete(DataPaths.SHARDS + "/" + name);
      }
      delegate.syncDirectory(DataPaths.SHARDS);
      moveFiles(DIRECTORY, DataPaths.ROOT);
      delegate.delete(DIRECTORY);
      isRedirecting = false;
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Moves the manifest last, so that it never refers to files that have yet to arrive. */
  private void moveFiles(String sourceRoot, String targetRoot) throws IOException {
    String sourceShards = changeRoot(DataPaths.SHARDS, sourceRoot);
    String targetShards = changeRoot(DataPaths.SHARDS, targetRoot);
    delegate.createDirectories(targetShards);
    for (String name : delegate.list(sourceShards)) {
      delegate.rename(sourceShards + "/" + name, targetShards + "/" + name);
    }
    delegate.syncDirectory(targetShards);
    for (String path : List.of(DataPaths.WAL, DataPaths.MANIFEST)) {
      if (delegate.exists(changeRoot(path, sourceRoot))) {
        delegate.rename(changeRoot(path, sourceRoot), changeRoot(path, targetRoot));
        delegate.syncDirectory(targetRoot);
      }
    }
  }

  private static String changeRoot(String path, String root) {
    return root + path.substring(DataPaths.ROOT.length());
  }

  private String resolvePath(String path) {
    boolean isStorePath = path.equals(DataPaths.ROOT) || path.startsWith(DataPaths.ROOT + "/");
    return isRedirecting && isStorePath ? changeRoot(path, DIRECTORY) : path;
  }

  private <T> T callLocked(IoExecutor.Task<T> task) throws IOException {
    Lock readLock = lock.readLock();
    readLock.lock();
    try {
      return task.run();
    } finally {
      readLock.unlock();
    }
  }

  private interface Operation {
    void run() throws IOException;
  }

  private void runLocked(Operation operation) throws IOException {
    callLocked(
        () -> {
          operation.run();
          return true;
        });
  }

  @Override
  public IoExecutor createExecutor(String name) {
    return delegate.createExecutor(name);
  }

  @Override
  public int getBlockSize() {
    return delegate.getBlockSize();
  }

  @Override
  public ByteBuffer allocateAligned(int capacity) {
    return delegate.allocateAligned(capacity);
  }

  @Override
  public DiskFile open(String path, boolean direct) throws IOException {
    return callLocked(() -> delegate.open(resolvePath(path), direct));
  }

  @Override
  public DiskFile openForReading(String path, boolean direct) throws IOException {
    return callLocked(() -> delegate.openForReading(resolvePath(path), direct));
  }

  @Override
  public boolean exists(String path) throws IOException {
    return callLocked(() -> delegate.exists(resolvePath(path)));
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return callLocked(() -> delegate.list(resolvePath(directory)));
  }

  @Override
  public void createDirectories(String directory) throws IOException {
    runLocked(() -> delegate.createDirectories(resolvePath(directory)));
  }

  @Override
  public void rename(String source, String target) throws IOException {
    runLocked(() -> delegate.rename(resolvePath(source), resolvePath(target)));
  }

  @Override
  public void delete(String path) throws IOException {
    runLocked(() -> delegate.delete(resolvePath(path)));
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    runLocked(() -> delegate.syncDirectory(resolvePath(directory)));
  }

  @Override
  public void replaceFile(String path, ByteBuffer contents) throws IOException {
    runLocked(() -> delegate.replaceFile(resolvePath(path), contents));
  }

  @Override
  public long getFreeBytes() throws IOException {
    return delegate.getFreeBytes();
  }

  @Override
  public long getUsedBytes() throws IOException {
    return delegate.getUsedBytes();
  }
}
