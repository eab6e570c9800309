package io.onelog.storage.log;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.NearestFirstQueue;
import io.onelog.storage.IoClass;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.segment.SegmentReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The node's reader threads and rate limit for one {@link IoClass}. The reads of all loops share
 * one queue. It is thread-safe.
 */
final class ReaderPool {
  /** One reader's buffer is being filled while a loop consumes the other's. */
  private static final int READER_COUNT = 2;

  /**
   * The least rate of historical reads, as a multiple of the live writes. After a failover a node
   * leads half of what it writes, so the readers nearest to the end gain even while scans take
   * their turns.
   */
  static final int HISTORICAL_FLOOR_FACTOR = 3;

  /** Scans that keep commits slow must not get more of the link than a replica that is behind. */
  private static final int CATCH_UP_FLOOR_FACTOR = HISTORICAL_FLOOR_FACTOR;

  record Reader(IoExecutor executor, SegmentReader segments) {}

  private record Waiter(Executor loop, Consumer<Reader> callback) {}

  private final CommitLatency latency;
  private final @Nullable ReadPacer pacer;
  private final boolean isOrderedByLag;
  private final Counter diskBytes;
  private final ArrayDeque<Reader> idleReaders = new ArrayDeque<>();
  private final NearestFirstQueue<Waiter> waiters = new NearestFirstQueue<>();

  ReaderPool(
      MeterRegistry metrics,
      Disk disk,
      CommitLatency latency,
      StorageConfig config,
      IoClass ioClass) {
    this.latency = latency;
    isOrderedByLag = ioClass == IoClass.HISTORICAL;
    pacer =
        switch (ioClass) {
          case REDELIVERY -> null;
          case CATCH_UP -> latency.createPacer(CATCH_UP_FLOOR_FACTOR);
          case HISTORICAL -> latency.createPacer(HISTORICAL_FLOOR_FACTOR);
        };
    String name = ioClass.name().toLowerCase(Locale.ROOT);
    for (int i = 0; i < READER_COUNT; i++) {
      idleReaders.add(
          new Reader(
              disk.createExecutor(name + "-" + i),
              new SegmentReader(
                  disk.getFileSystem(), disk.getSegmentKey(), config.ioBufferBytes())));
    }
    if (pacer != null) {
      Gauge.builder("onelog.storage.read.limit", pacer, ReadPacer::getBytesPerSecond)
          .tag("class", name)
          .register(metrics);
    }
    diskBytes = metrics.counter("onelog.storage.read.bytes", "class", name);
  }

  /**
   * Passes a reader to {@code callback}: inside this call if one is idle, and otherwise later on
   * {@code loop}.
   */
  void acquireReader(Executor loop, long lagEntries, Consumer<Reader> callback) {
    Reader reader;
    synchronized (this) {
      reader = idleReaders.pollLast();
      if (reader == null) {
        waiters.add(new Waiter(loop, callback), isOrderedByLag ? lagEntries : 0);
        return;
      }
    }
    callback.accept(reader);
  }

  void releaseReader(Reader reader) {
    Waiter waiter;
    synchronized (this) {
      if (waiters.isEmpty()) {
        idleReaders.add(reader);
        return;
      }
      waiter = waiters.removeNext();
    }
    waiter.loop.execute(() -> waiter.callback.accept(reader));
  }

  /** Returns how long the reader that has read {@code byteCount} pauses before its next read. */
  Duration recordRead(int byteCount) {
    diskBytes.increment(byteCount);
    return computePause(byteCount);
  }

  /** As {@link #recordRead}, for bytes that need not come from the disk. */
  Duration computePause(int byteCount) {
    return pacer == null ? Duration.ZERO : latency.computePause(pacer, byteCount);
  }
}
