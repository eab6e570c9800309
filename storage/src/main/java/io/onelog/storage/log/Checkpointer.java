package io.onelog.storage.log;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.loop.LoopCalls;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.Journal.CheckpointPart;
import io.onelog.storage.log.Manifest.LogImage;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.segment.SegmentRun;
import io.onelog.storage.wal.WalCursor;
import io.onelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Frees the write-ahead log. A checkpoint captures the state at a frame boundary, writes the
 * entries before it to their segments, and replaces the manifest. The logs keep changing meanwhile.
 * A step that finds the disk full is repeated until it succeeds. The entries never take the space
 * of the {@link ReserveFile}.
 *
 * <p>Any thread may start a checkpoint, which fixes the boundary. Each loop captures its own logs,
 * when it is asked or before it applies its first record after the boundary. The main loop does the
 * rest.
 */
final class Checkpointer {
  /** A checkpoint starts when at least this fraction of the write-ahead log awaits one. */
  private static final int TRIGGER_DIVISOR = 4;

  private static final int MAX_FILES_PER_BATCH = 64;
  private static final int BUFFERS_PER_BATCH = 8;

  /** Long runs saturate a disk with this many writers, and more would only delay commits. */
  private static final int MIN_WORKER_COUNT = 2;

  /** Short runs are bound by the latency of a write and a sync per file, so they get more. */
  private static final int RUNS_PER_WORKER = 128;

  private record OwnedRun(Journal owner, SegmentRun run) {}

  private final StoreLoop loop;
  private final Disk disk;
  private final FileSystem fileSystem;
  private final StorageConfig config;
  private final WriteAheadLog wal;
  private final List<Journal> journals;
  private final List<WriterThread> workers = new ArrayList<>();
  private final Timer timer;
  private final Counter writtenBytes;
  private final AtomicBoolean running = new AtomicBoolean();
  private final AtomicInteger stepsAwaitingSpace = new AtomicInteger();
  private volatile long withheldBytes;
  private volatile long triggerBytes;

  Checkpointer(
      Environment environment,
      StoreLoop mainLoop,
      StorageConfig config,
      WriteAheadLog wal,
      List<Journal> journals) {
    this.loop = mainLoop;
    this.disk = mainLoop.getDisk();
    this.fileSystem = disk.getFileSystem();
    this.config = config;
    this.wal = wal;
    this.journals = journals;
    triggerBytes = wal.getCapacity() / TRIGGER_DIVISOR;
    for (int i = 0; i < config.writerCount(); i++) {
      workers.add(WriterThread.create(disk, "writer-" + i, config));
    }
    timer = environment.metrics().timer("onelog.storage.checkpoint");
    writtenBytes = environment.metrics().counter("onelog.storage.checkpoint.bytes");
  }

  boolean isAwaitingSpace() {
    return stepsAwaitingSpace.get() > 0;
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
    if (running.get()
        || wal.getBytesSinceCheckpoint() < triggerBytes
        || !running.compareAndSet(false, true)) {
      return;
    }
    withheldBytes = Math.max(0, wal.getFreeBytes()) / 2;
    WalCursor cursor = wal.beginCheckpoint();
    wal.sync(cursor.position());
    LoopCalls.<Journal, CheckpointPart>collectResults(
        loop.getEventLoop(),
        journals,
        journal -> journal.getLoop().getEventLoop(),
        (journal, callback) -> callback.accept(journal.takeCheckpointPart()),
        parts -> disk.runIfInService(new Checkpoint(cursor, wal.getCapacity(), parts)::start));
  }

  /** Blocks until the segments and the returned manifest no longer need a write-ahead log. */
  Manifest drainAtStartup() throws IOException {
    WalCursor cursor = wal.beginCheckpoint();
    Checkpoint checkpoint =
        new Checkpoint(
            cursor, Manifest.NO_WAL, journals.stream().map(Journal::takeCheckpointPart).toList());
    while (!checkpoint.unwrittenRuns.isEmpty()) {
      writeRuns(workers.getFirst(), checkpoint.takeBatch());
    }
    return checkpoint.commitManifest();
  }

  /**
   * Each run costs an open, a write and a sync. So after short runs the next checkpoint waits for
   * up to half of the write-ahead log, less twice what was appended during this one.
   */
  private long computeTriggerBytes(int runCount) {
    long bytesForLongRuns = (long) runCount * config.ioBufferBytes() / 2;
    long maxBytes = wal.getCapacity() / 2 - 2 * wal.getBytesSinceCheckpoint();
    return Math.max(wal.getCapacity() / TRIGGER_DIVISOR, Math.min(bytesForLongRuns, maxBytes));
  }

  private static long writeRuns(WriterThread worker, List<OwnedRun> batch) throws IOException {
    return worker.writer().writeRuns(batch.stream().map(OwnedRun::run).toList());
  }

  private static void releaseFile(OwnedRun written) {
    Journal owner = written.owner;
    owner.getLoop().execute(() -> owner.getState().getFiles().release(written.run.file()));
  }

  private void retryWhenSpaceReturns(Runnable step) {
    stepsAwaitingSpace.incrementAndGet();
    loop.schedule(
        config.diskPollInterval(),
        () -> {
          stepsAwaitingSpace.decrementAndGet();
          step.run();
        });
  }

  private final class Checkpoint {
    private final long startNanos = loop.getEventLoop().getMonotonicNanos();
    private final Manifest manifest;
    private final ArrayDeque<OwnedRun> unwrittenRuns = new ArrayDeque<>();
    private final int runCount;
    private final long initialWithheldBytes = withheldBytes;
    private long unwrittenBytes;
    private int writtenRunCount;
    private int busyWorkerCount;

    Checkpoint(WalCursor cursor, int walBytes, List<CheckpointPart> parts) {
      List<LogImage> images = new ArrayList<>();
      for (CheckpointPart part : parts) {
        images.addAll(part.images());
        part.runs().forEach(run -> unwrittenRuns.add(new OwnedRun(part.journal(), run)));
      }
      manifest =
          new Manifest(
              cursor,
              walBytes,
              disk.getSegmentKey(),
              parts.stream().anyMatch(CheckpointPart::damaged),
              images);
      runCount = unwrittenRuns.size();
      unwrittenBytes = unwrittenRuns.stream().mapToLong(owned -> owned.run.length()).sum();
    }

    void start() {
      int usefulCount = Math.max(MIN_WORKER_COUNT, unwrittenRuns.size() / RUNS_PER_WORKER);
      busyWorkerCount = Math.min(workers.size(), usefulCount);
      workers.subList(0, busyWorkerCount).forEach(this::writeNextBatch);
    }

    private void writeNextBatch(WriterThread worker) {
      if (!unwrittenRuns.isEmpty()) {
        writeBatch(worker, takeBatch());
      } else if (--busyWorkerCount == 0) {
        writeManifest(worker);
      }
    }

    private List<OwnedRun> takeBatch() {
      List<OwnedRun> batch = new ArrayList<>();
      long remainingBytes = (long) BUFFERS_PER_BATCH * config.ioBufferBytes();
      while (!unwrittenRuns.isEmpty() && remainingBytes > 0 && batch.size() < MAX_FILES_PER_BATCH) {
        batch.add(unwrittenRuns.removeFirst());
        remainingBytes -= batch.getLast().run.length();
      }
      return batch;
    }

    private void writeBatch(WriterThread worker, List<OwnedRun> batch) {
      long requiredBytes = unwrittenBytes;
      loop.submit(
          worker.executor(),
          () -> {
            disk.getReserveFile().checkSpaceFor(requiredBytes);
            return writeRuns(worker, batch);
          },
          byteCount -> {
            writtenBytes.increment((double) byteCount);
            batch.forEach(this::completeRun);
            writeNextBatch(worker);
          },
          disk.handleWriteFailure(() -> retryWhenSpaceReturns(() -> retryBatch(worker, batch))));
    }

    /**
     * Skips the runs of segments whose deletion has become durable. Their files may hold the space
     * that this checkpoint waits for.
     */
    private void retryBatch(WriterThread worker, List<OwnedRun> batch) {
      unwrittenRuns.addAll(batch);
      for (int count = unwrittenRuns.size(); count > 0; count--) {
        OwnedRun owned = unwrittenRuns.removeFirst();
        if (owned.run.file().hasOtherReferences()) {
          unwrittenRuns.addLast(owned);
        } else {
          completeRun(owned);
        }
      }
      writeNextBatch(worker);
    }

    private void completeRun(OwnedRun owned) {
      releaseFile(owned);
      unwrittenBytes -= owned.run.length();
      writtenRunCount++;
      withheldBytes = initialWithheldBytes * (runCount - writtenRunCount) / runCount;
    }

    private void writeManifest(WriterThread worker) {
      loop.submit(
          worker.executor(),
          this::commitManifest,
          written -> complete(),
          disk.handleWriteFailure(() -> retryWhenSpaceReturns(() -> writeManifest(worker))));
    }

    private Manifest commitManifest() throws IOException {
      fileSystem.syncDirectory(DataPaths.SHARDS);
      return manifest.write(fileSystem);
    }

    private void complete() {
      withheldBytes = 0;
      timer.record(loop.getEventLoop().getMonotonicNanos() - startNanos, TimeUnit.NANOSECONDS);
      wal.completeCheckpoint(manifest.cursor());
      triggerBytes = computeTriggerBytes(runCount);
      journals.forEach(journal -> journal.getLoop().execute(journal::trimMemory));
      running.set(false);
      disk.pollFreeBytes();
      startIfDue();
    }
  }
}
