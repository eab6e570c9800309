package io.onelog.storage.log;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.segment.SegmentRun;
import io.onelog.storage.segment.SegmentWriter;
import io.onelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Frees the write-ahead log. A checkpoint captures the state at a frame boundary, writes the
 * entries before it to their segments, and replaces the manifest. The logs keep changing meanwhile.
 * A step that finds the disk full is repeated until it succeeds.
 */
final class Checkpointer {
  /** A checkpoint starts when this fraction of the write-ahead log awaits one. */
  private static final int TRIGGER_DIVISOR = 4;

  private static final int MAX_FILES_PER_BATCH = 64;
  private static final int BUFFERS_PER_BATCH = 8;

  /** Long runs saturate a disk with this many writers, and more would only delay commits. */
  private static final int MIN_WORKER_COUNT = 2;

  /** Short runs are bound by the latency of a write and a sync per file, so they get more. */
  private static final int RUNS_PER_WORKER = 128;

  private record Worker(IoExecutor executor, SegmentWriter writer) {}

  private final EventLoop loop;
  private final Disk disk;
  private final FileSystem fileSystem;
  private final StorageConfig config;
  private final WriteAheadLog wal;
  private final StoreState state;
  private final List<Worker> workers = new ArrayList<>();
  private final Timer timer;
  private final Counter writtenBytes;
  private boolean running;
  private int stepsAwaitingSpace;
  private long withheldBytes;

  Checkpointer(
      Environment environment,
      Disk disk,
      StorageConfig config,
      WriteAheadLog wal,
      StoreState state) {
    this.loop = environment.loop();
    this.disk = disk;
    this.fileSystem = disk.getFileSystem();
    this.config = config;
    this.wal = wal;
    this.state = state;
    for (int i = 0; i < config.writerCount(); i++) {
      workers.add(
          new Worker(
              disk.createExecutor("writer-" + i),
              new SegmentWriter(fileSystem, config.ioBufferBytes())));
    }
    timer = environment.metrics().timer("onelog.storage.checkpoint");
    writtenBytes = environment.metrics().counter("onelog.storage.checkpoint.bytes");
  }

  boolean isAwaitingSpace() {
    return stepsAwaitingSpace > 0;
  }

  /**
   * Returns the free bytes of the write-ahead log that appends may not use yet. Half of the free
   * space is released in step with the running checkpoint, so that an overloaded store refuses
   * writes for many short intervals, not for one that lasts until the checkpoint ends.
   */
  long getWithheldBytes() {
    return withheldBytes;
  }

  void startIfDue() {
    if (!running
        && disk.isInService()
        && wal.getBytesSinceCheckpoint() >= wal.getCapacity() / TRIGGER_DIVISOR) {
      running = true;
      new Checkpoint(wal.getCapacity()).start();
    }
  }

  /** Blocks until the segments and the returned manifest no longer need a write-ahead log. */
  Manifest drainAtStartup() throws IOException {
    Checkpoint checkpoint = new Checkpoint(Manifest.NO_WAL);
    while (!checkpoint.unwrittenRuns.isEmpty()) {
      workers.getFirst().writer.writeRuns(checkpoint.takeBatch());
    }
    return checkpoint.commitManifest();
  }

  private void retryWhenSpaceReturns(Runnable step) {
    stepsAwaitingSpace++;
    disk.schedule(
        config.diskPollInterval(),
        () -> {
          stepsAwaitingSpace--;
          step.run();
        });
  }

  private final class Checkpoint {
    private final long startNanos = loop.getMonotonicNanos();
    private final Manifest manifest;
    private final ArrayDeque<SegmentRun> unwrittenRuns;
    private final int runCount;
    private final long initialWithheldBytes = Math.max(0, wal.getFreeBytes()) / 2;
    private int writtenRunCount;
    private int busyWorkerCount;

    Checkpoint(int walBytes) {
      manifest = state.createManifest(wal.beginCheckpoint(), walBytes);
      unwrittenRuns =
          new ArrayDeque<>(
              state.getFiles().takeWalRuns(wal.getBuffer(), fileSystem.getBlockSize()));
      unwrittenRuns.forEach(run -> state.getFiles().retain(run.file()));
      runCount = unwrittenRuns.size();
    }

    void start() {
      withheldBytes = initialWithheldBytes;
      wal.sync();
      int usefulCount = Math.max(MIN_WORKER_COUNT, unwrittenRuns.size() / RUNS_PER_WORKER);
      busyWorkerCount = Math.min(workers.size(), usefulCount);
      workers.subList(0, busyWorkerCount).forEach(this::writeNextBatch);
    }

    private void writeNextBatch(Worker worker) {
      if (!unwrittenRuns.isEmpty()) {
        writeBatch(worker, takeBatch());
      } else if (--busyWorkerCount == 0) {
        writeManifest(worker);
      }
    }

    private List<SegmentRun> takeBatch() {
      List<SegmentRun> batch = new ArrayList<>();
      long remainingBytes = (long) BUFFERS_PER_BATCH * config.ioBufferBytes();
      while (!unwrittenRuns.isEmpty() && remainingBytes > 0 && batch.size() < MAX_FILES_PER_BATCH) {
        batch.add(unwrittenRuns.removeFirst());
        remainingBytes -= batch.getLast().length();
      }
      return batch;
    }

    private void writeBatch(Worker worker, List<SegmentRun> batch) {
      worker.executor.submit(
          () -> worker.writer.writeRuns(batch),
          byteCount -> {
            writtenBytes.increment((double) byteCount);
            batch.forEach(run -> state.getFiles().release(run.file()));
            writtenRunCount += batch.size();
            withheldBytes = initialWithheldBytes * (runCount - writtenRunCount) / runCount;
            writeNextBatch(worker);
          },
          disk.handleWriteFailure(() -> retryWhenSpaceReturns(() -> writeBatch(worker, batch))));
    }

    private void writeManifest(Worker worker) {
      worker.executor.submit(
          this::commitManifest,
          written -> complete(),
          disk.handleWriteFailure(() -> retryWhenSpaceReturns(() -> writeManifest(worker))));
    }

    private Manifest commitManifest() throws IOException {
      fileSystem.syncDirectory(DataPaths.SHARDS);
      return manifest.write(fileSystem);
    }

    private void complete() {
      running = false;
      withheldBytes = 0;
      timer.record(loop.getMonotonicNanos() - startNanos, TimeUnit.NANOSECONDS);
      wal.completeCheckpoint(manifest.cursor());
      state.getFiles().trimMemory(wal.getBuffer());
      disk.pollFreeBytes();
      startIfDue();
    }
  }
}
