package io.onelog.storage.log;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.disk.DiskFullException;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.WriteCapacity;
import io.onelog.storage.segment.SegmentKey;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's access to its disk, and that disk's health. A write failure other than lack of space
 * takes the disk out of service for good, because a sync that is retried can report success for
 * data that the kernel has dropped. From then on, as after {@link #close}, no callback runs.
 *
 * <p>It is thread-safe, except that only the main loop polls the free space.
 */
final class Disk {
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);

  /** Sessions may write until this fraction of {@code minFreeBytes} is left. */
  private static final int RESERVE_FLOOR_DIVISOR = 4;

  /** The eighths of {@code minFreeBytes} below which only sessions may use the reserve. */
  private static final int CATCH_UP_FLOOR_EIGHTHS = 3;

  private final EventLoop loop;
  private final FileSystem fileSystem;
  private final SegmentKey segmentKey;
  private final StorageConfig config;
  private final IoExecutor maintenanceExecutor;
  private final ReserveFile reserveFile;
  private final ReadMonitor readMonitor = new ReadMonitor(this::fail);
  private final Counter fullCounter;
  private final List<Consumer<IOException>> failureHandlers = new CopyOnWriteArrayList<>();
  private final AtomicBoolean inService = new AtomicBoolean(true);
  private volatile WriteCapacity capacity = WriteCapacity.NORMAL;
  private volatile long writableBytes;
  private Cancellable pollTimer = () -> {};
  private boolean polling;

  Disk(
      Environment environment, FileSystem fileSystem, SegmentKey segmentKey, StorageConfig config) {
    this.loop = environment.loop();
    this.fileSystem = fileSystem;
    this.segmentKey = segmentKey;
    this.config = config;
    maintenanceExecutor = createExecutor("maintenance");
    reserveFile = new ReserveFile(fileSystem, config.minFreeBytes());
    fullCounter = environment.metrics().counter("onelog.storage.disk.full");
    // The store is opened again after its write-ahead log has been resized.
    environment
        .gauges()
        .registerMax(
            "onelog.storage.disk.low",
            () -> inService.get() && capacity != WriteCapacity.NORMAL ? 1 : 0);
  }

  void startMonitoring() throws IOException {
    updateFreeBytes(measureFreeBytes());
    pollTimer = loop.schedulePeriodic(config.diskPollInterval(), this::pollFreeBytes);
  }

  FileSystem getFileSystem() {
    return fileSystem;
  }

  SegmentKey getSegmentKey() {
    return segmentKey;
  }

  ReadMonitor getReadMonitor() {
    return readMonitor;
  }

  ReserveFile getReserveFile() {
    return reserveFile;
  }

  boolean isInService() {
    return inService.get();
  }

  WriteCapacity getCapacity() {
    return isInService() ? capacity : WriteCapacity.NONE;
  }

  long getWritableBytes() {
    return writableBytes;
  }

  /** Adds a handler for the first failure, which runs on the thread that meets it. */
  void addFailureHandler(Consumer<IOException> failureHandler) {
    failureHandlers.add(failureHandler);
  }

  IoExecutor createExecutor(String name) {
    return fileSystem.createExecutor("storage-" + name);
  }

  void runIfInService(Runnable task) {
    if (isInService()) {
      task.run();
    }
  }

  /** Returns a handler that runs {@code onDiskFull} for lack of space, and otherwise fails. */
  Consumer<IOException> handleWriteFailure(Runnable onDiskFull) {
    return cause -> {
      if (cause instanceof DiskFullException) {
        updateFreeBytes(-1);
        onDiskFull.run();
      } else {
        fail(cause);
      }
    };
  }

  /** Deletes a file in the background. Recovery deletes it if that does not become durable. */
  void deleteFile(String path) {
    maintenanceExecutor.submit(
        () -> {
          fileSystem.delete(path);
          return path;
        },
        this::runIfInService,
        deleted -> {},
        this::fail);
  }

  /** Measures again after a bulk write into the reserve, which the next poll may find used up. */
  void pollIfLowOnSpace() {
    if (capacity != WriteCapacity.NORMAL) {
      loop.execute(this::pollFreeBytes);
    }
  }

  void pollFreeBytes() {
    if (!isInService()) {
      pollTimer.cancel();
    } else if (!polling) {
      polling = true;
      maintenanceExecutor.submit(
          this::measureFreeBytes,
          freeBytes -> {
            polling = false;
            updateFreeBytes(freeBytes);
          },
          this::fail);
    }
  }

  void fail(IOException cause) {
    if (inService.getAndSet(false)) {
      LOG.error("The disk is out of service", cause);
      failureHandlers.forEach(handler -> handler.accept(cause));
    }
  }

  void close() {
    inService.set(false);
    // A gauge refers to this object, and the handlers to the ring of the write-ahead log.
    failureHandlers.clear();
  }

  private long measureFreeBytes() throws IOException {
    long freeBytes = fileSystem.getFreeBytes();
    reserveFile.adjustTo(freeBytes);
    return freeBytes;
  }

  private synchronized void updateFreeBytes(long freeBytes) {
    writableBytes = Math.max(0, freeBytes - config.minFreeBytes());
    boolean wasLow = capacity != WriteCapacity.NORMAL;
    boolean lowOnSpace = freeBytes < config.minFreeBytes();
    if (freeBytes < config.minFreeBytes() / RESERVE_FLOOR_DIVISOR) {
      capacity = WriteCapacity.NONE;
    } else if (freeBytes < config.minFreeBytes() / 8 * CATCH_UP_FLOOR_EIGHTHS) {
      capacity = WriteCapacity.RESERVE_LOW;
    } else {
      capacity = lowOnSpace ? WriteCapacity.RESERVE_ONLY : WriteCapacity.NORMAL;
    }
    if (lowOnSpace && !wasLow) {
      fullCounter.increment();
      LOG.warn("Refusing writes: free disk space is below minFreeBytes={}", config.minFreeBytes());
    } else if (wasLow && !lowOnSpace) {
      LOG.info("Accepting writes again: freeBytes={}", freeBytes);
    }
  }
}
