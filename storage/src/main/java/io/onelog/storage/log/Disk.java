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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's access to its disk, and that disk's health. A write failure other than lack of space
 * takes the disk out of service for good, because a sync that is retried can report success for
 * data that the kernel has dropped. From then on, as after {@link #close}, no callback runs.
 */
final class Disk {
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);

  /** Sessions may write until this fraction of {@code minFreeBytes} is left. */
  private static final int RESERVE_FLOOR_DIVISOR = 4;

  private final EventLoop loop;
  private final FileSystem fileSystem;
  private final StorageConfig config;
  private final IoExecutor maintenanceExecutor;
  private final ReserveFile reserveFile;
  private final Counter fullCounter;
  private Consumer<IOException> failureHandler = Disk::throwFailure;
  private Cancellable pollTimer = () -> {};
  private boolean inService = true;
  private WriteCapacity capacity = WriteCapacity.NORMAL;
  private boolean polling;

  Disk(Environment environment, FileSystem fileSystem, StorageConfig config) {
    this.loop = environment.loop();
    this.fileSystem = fileSystem;
    this.config = config;
    maintenanceExecutor = guardCallbacks(fileSystem.createExecutor("storage-maintenance"));
    reserveFile = new ReserveFile(fileSystem, config.minFreeBytes());
    fullCounter = environment.metrics().counter("onelog.storage.disk.full");
  }

  void startMonitoring() throws IOException {
    updateFreeBytes(measureFreeBytes());
    pollTimer = loop.schedulePeriodic(config.diskPollInterval(), this::pollFreeBytes);
  }

  FileSystem getFileSystem() {
    return fileSystem;
  }

  boolean isInService() {
    return inService;
  }

  WriteCapacity getCapacity() {
    return inService ? capacity : WriteCapacity.NONE;
  }

  void setFailureHandler(Consumer<IOException> failureHandler) {
    this.failureHandler = failureHandler;
  }

  IoExecutor createExecutor(String name) {
    return guardCallbacks(fileSystem.createExecutor("storage-" + name));
  }

  /** Runs {@code task} on the loop after {@code delay}, if the disk is still in service then. */
  void schedule(Duration delay, Runnable task) {
    Runnable guardedTask = () -> runIfInService(task);
    if (delay.isZero()) {
      loop.execute(guardedTask);
    } else {
      loop.schedule(delay, guardedTask);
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
        deleted -> {},
        this::fail);
  }

  void pollFreeBytes() {
    if (!polling) {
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
    LOG.error("The disk is out of service", cause);
    close();
    failureHandler.accept(cause);
  }

  void close() {
    inService = false;
    pollTimer.cancel();
  }

  private long measureFreeBytes() throws IOException {
    long freeBytes = fileSystem.getFreeBytes();
    reserveFile.adjustTo(freeBytes);
    return freeBytes;
  }

  private void updateFreeBytes(long freeBytes) {
    boolean wasLow = capacity != WriteCapacity.NORMAL;
    boolean lowOnSpace = freeBytes < config.minFreeBytes();
    if (freeBytes < config.minFreeBytes() / RESERVE_FLOOR_DIVISOR) {
      capacity = WriteCapacity.NONE;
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

  private void runIfInService(Runnable task) {
    if (inService) {
      task.run();
    }
  }

  private IoExecutor guardCallbacks(IoExecutor executor) {
    return new IoExecutor() {
      @Override
      public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
        executor.submit(
            task,
            result -> runIfInService(() -> onSuccess.accept(result)),
            cause -> runIfInService(() -> onFailure.accept(cause)));
      }
    };
  }

  private static void throwFailure(IOException cause) {
    throw new UncheckedIOException(cause);
  }
}
