package io.onelog.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory on a local disk, locked against other processes while it is open. */
public final class LocalFileSystem implements FileSystem, Closeable {
  public static final int BLOCK_SIZE = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(LocalFileSystem.class);
  static final String LOCK_FILE = "lock";
  private static final OpenOption DIRECT = findDirectOption();

  private final Path root;
  private final EventLoop loop;
  private final FileChannel lock;
  private final FileStore fileStore;
  private final boolean supportsDirectIo;
  private final List<ThreadIoExecutor> executors = new CopyOnWriteArrayList<>();

  private LocalFileSystem(Path root, EventLoop loop) throws IOException {
    this.root = root;
    this.loop = loop;
    createDirectoriesDurably(root);
    fileStore = Files.getFileStore(root);
    lock = acquireLock(root);
    supportsDirectIo = probeDirectIo(root);
  }

  /**
   * Creates {@code directory} if it is missing, and locks it.
   *
   * @param loop where the callbacks of executors run
   * @throws IOException if another process holds the directory
   */
  public static LocalFileSystem open(Path directory, EventLoop loop) throws IOException {
    SystemErrors.disableTranslation();
    return new LocalFileSystem(directory.toAbsolutePath().normalize(), loop);
  }

  @Override
  public DiskFile open(String path, boolean direct) throws IOException {
    return openFile(path, direct, READ, WRITE, CREATE);
  }

  @Override
  public DiskFile openForReading(String path, boolean direct) throws IOException {
    return openFile(path, direct, READ);
  }

  @Override
  public IoExecutor createExecutor(String name) {
    ThreadIoExecutor executor = new ThreadIoExecutor(name, loop);
    executors.add(executor);
    return executor;
  }

  @Override
  public int getBlockSize() {
    return BLOCK_SIZE;
  }

  @Override
  public ByteBuffer allocateAligned(int capacity) {
    ByteBuffer memory = ByteBuffer.allocateDirect(capacity + BLOCK_SIZE);
    return memory.slice(BLOCK_SIZE - memory.alignmentOffset(0, BLOCK_SIZE), capacity);
  }

  @Override
  public boolean exists(String path) throws IOException {
    return isPresent(root.resolve(path));
  }

  /** Throws on every error but {@code ENOENT}, whereas {@link Files#exists} returns false. */
  static boolean isPresent(Path path) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException _) {
      // A dangling link may lead to a volume that is not mounted.
      return Files.isSymbolicLink(path);
    }
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return listDirectory(root.resolve(directory));
  }

  static List<String> listDirectory(Path directory) throws IOException {
    if (!isPresent(directory)) {
      return List.of();
    }
    return OpenRetry.open(
        () -> {
          try (Stream<Path> children = Files.list(directory)) {
            return children.map(child -> child.getFileName().toString()).sorted().toList();
          }
        });
  }

  @Override
  public void createDirectories(String directory) throws IOException {
    createDirectoriesDurably(root.resolve(directory));
  }

  @Override
  public void rename(String source, String target) throws IOException {
    try {
      Files.move(root.resolve(source), root.resolve(target), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw LocalFile.classifyFailure(e, root.resolve(target));
    }
  }

  @Override
  public void delete(String path) throws IOException {
    if (Files.isDirectory(root.resolve(path), LinkOption.NOFOLLOW_LINKS)) {
      for (String child : list(path)) {
        delete(Path.of(path, child).toString());
      }
    }
    Files.deleteIfExists(root.resolve(path));
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    forceDirectory(root.resolve(directory));
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public long getUsedBytes() throws IOException {
    return fileStore.getTotalSpace() - fileStore.getUnallocatedSpace();
  }

  /** Waits for queued tasks, drops their callbacks, and unlocks the directory. */
  @Override
  public void close() throws IOException {
    executors.forEach(ThreadIoExecutor::close);
    lock.close();
  }

  private DiskFile openFile(String path, boolean direct, OpenOption... modes) throws IOException {
    Path file = root.resolve(path);
    Set<OpenOption> options = new HashSet<>(Arrays.asList(modes));
    if (direct && supportsDirectIo) {
      options.add(DIRECT);
    }
    try {
      return new LocalFile(file, OpenRetry.open(() -> FileChannel.open(file, options)), direct);
    } catch (IOException e) {
      throw LocalFile.classifyFailure(e, file);
    }
  }

  /** The JDK exports this option, but naming it draws a warning that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the runtime lacks the module jdk.unsupported", e);
    }
  }

  private static FileChannel acquireLock(Path root) throws IOException {
    FileChannel channel = FileChannel.open(root.resolve(LOCK_FILE), WRITE, CREATE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException e) {
      // The channel stays open, because closing it would release this process's POSIX lock.
      throw new IOException("data directory " + root + " is already open in this process", e);
    }
    channel.close();
    throw new IOException("data directory " + root + " is in use by another process");
  }

  private static boolean probeDirectIo(Path root) throws IOException {
    Path probe = root.resolve("direct-io-probe");
    try {
      FileChannel.open(probe, WRITE, CREATE, DIRECT).close();
      if (BLOCK_SIZE % Files.getFileStore(root).getBlockSize() == 0) {
        return true;
      }
      LOG.warn("Using the page cache: the block size of {} exceeds {}", root, BLOCK_SIZE);
    } catch (IOException | UnsupportedOperationException e) {
      LOG.warn("Using the page cache: {} does not support direct I/O: {}", root, e.toString());
    } finally {
      Files.deleteIfExists(probe);
    }
    return false;
  }

  private static void createDirectoriesDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoriesDurably(parent);
      Files.createDirectories(directory);
      forceDirectory(parent);
    }
  }

  private static void forceDirectory(Path directory) throws IOException {
    try (FileChannel channel = OpenRetry.open(() -> FileChannel.open(directory, READ))) {
      channel.force(true);
    }
  }
}
