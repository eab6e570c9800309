package io.onelog.storage.disk;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.time.AppendTime;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.IoClass;
import io.onelog.storage.LogStore;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks;
import io.onelog.storage.log.SingleLoopStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;

/**
 * Measures the store on a real disk; journal/2783-measurements-of-features.md has the command.
 * Every millisecond it appends entries of 1-4 KiB to shards of uneven popularity and starts a group
 * commit. Latency runs from the scheduled time. Scanners read the log from its start, and bulk
 * writers fill logs of their own. A run continues the logs that an earlier run left in the
 * directory.
 */
public final class LogStoreBenchmark {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_PAYLOAD_BYTES = 4096;
  private static final int TRANSFER_BYTES = 1 << 20;
  private static final long RETAINED_BYTES = 4L << 30;

  private record Tick(long dueNanos, ShardLog lastLog, long lastIndex) {}

  private final CallerThreadLoop loop;
  private final LogStore store;
  private final List<ShardLog> logs = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteBuffer payload = ByteBuffer.allocateDirect(MAX_PAYLOAD_BYTES);
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(2 * TRANSFER_BYTES);
  private final ByteBuffer noState = ByteBuffer.allocate(0);
  private final Entry entry = new Entry();
  private final ArrayDeque<Tick> pendingTicks = new ArrayDeque<>();
  private final LongArrayList latencyNanos = new LongArrayList();
  private long nextTickNanos;
  private long appendedBytes;
  private long scannedBytes;
  private long bulkBytes;

  private LogStoreBenchmark(CallerThreadLoop loop, LogStore store, int shardCount) {
    this.loop = loop;
    this.store = store;
    for (int shard = 0; shard < shardCount; shard++) {
      logs.add(store.openLog(new ShardId(1, shard)));
    }
    while (payload.hasRemaining()) {
      payload.putLong(random.nextLong());
    }
  }

  /** Takes a directory, a shard count, MB/s, seconds, a scanner count and a bulk writer count. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    int[] numbers = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    CallerThreadLoop loop = new CallerThreadLoop();
    Environment environment = new Environment(loop, new SimpleMeterRegistry());
    long startNanos = System.nanoTime();
    try (LocalFileSystem fileSystem = LocalFileSystem.open(Path.of(arguments[0]), loop);
        LogStore store = SingleLoopStore.open(environment, fileSystem, StorageConfig.DEFAULT)) {
      System.out.printf("open=%dms ", (System.nanoTime() - startNanos) / TICK_NANOS);
      new LogStoreBenchmark(loop, store, numbers[0])
          .runLoad(numbers[1], numbers[2], numbers[3], numbers[4]);
    }
  }

  private void runLoad(int megabytesPerSecond, int seconds, int scannerCount, int bulkWriterCount)
      throws InterruptedException {
    for (int i = 0; i < scannerCount; i++) {
      scanFrom(logs.get(i), logs.get(i).getFirstIndex());
    }
    for (int i = 0; i < bulkWriterCount; i++) {
      appendBulk(store.openLog(new ShardId(2, i)));
    }
    loop.schedulePeriodic(Duration.ofSeconds(1), this::applyRetention);
    nextTickNanos = System.nanoTime();
    runTicks(megabytesPerSecond * 1000);
    runFor(WARM_UP_NANOS);
    latencyNanos.clear();
    appendedBytes = 0;
    scannedBytes = 0;
    bulkBytes = 0;
    long processCpuNanos = getProcessCpuNanos();
    long loopCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    runFor(TimeUnit.SECONDS.toNanos(seconds));
    long[] sorted = latencyNanos.longStream().sorted().toArray();
    System.out.printf(
        "append=%.0f scan=%.0f bulk=%.0f MB/s p50=%.2f p99=%.2f p99.9=%.2f ms"
            + " cores=%.2f loop=%.2f%n",
        appendedBytes / 1e6 / seconds,
        scannedBytes / 1e6 / seconds,
        bulkBytes / 1e6 / seconds,
        sorted[sorted.length / 2] / 1e6,
        sorted[(int) (sorted.length * 0.99)] / 1e6,
        sorted[(int) (sorted.length * 0.999)] / 1e6,
        (getProcessCpuNanos() - processCpuNanos) / 1e9 / seconds,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - loopCpuNanos)
            / 1e9
            / seconds);
  }

  private void runFor(long nanos) throws InterruptedException {
    long endNanos = System.nanoTime() + nanos;
    loop.runUntil(
        () -> {
          long nowNanos = System.nanoTime();
          while (!pendingTicks.isEmpty()
              && pendingTicks.element().lastLog.getDurableIndex()
                  >= pendingTicks.element().lastIndex) {
            latencyNanos.addLong(nowNanos - pendingTicks.remove().dueNanos);
          }
          return nowNanos > endNanos;
        });
  }

  private void runTicks(int bytesPerTick) {
    while (nextTickNanos <= System.nanoTime() && store.isAcceptingWrites()) {
      long targetBytes = appendedBytes + bytesPerTick;
      ShardLog log;
      do {
        log = logs.get((int) (logs.size() * random.nextDouble() * random.nextDouble()));
        scratch.clear();
        log.append(encodeEntry(log.getLastIndex() + 1));
        appendedBytes += entry.getLength();
      } while (appendedBytes < targetBytes);
      pendingTicks.add(new Tick(nextTickNanos, log, log.getLastIndex()));
      nextTickNanos += TICK_NANOS;
    }
    store.sync();
    long delayNanos = store.isAcceptingWrites() ? nextTickNanos - System.nanoTime() : TICK_NANOS;
    loop.schedule(Duration.ofNanos(delayNanos), () -> runTicks(bytesPerTick));
  }

  private Entry encodeEntry(long index) {
    payload.clear().limit(random.nextInt(MAX_PAYLOAD_BYTES / 4, MAX_PAYLOAD_BYTES));
    return entry.encode(
        scratch,
        EntryType.DATA,
        1,
        index,
        index - 1,
        1,
        index,
        AppendTime.fromTimestamp(index),
        noState,
        payload);
  }

  private void appendBulk(ShardLog log) {
    scratch.clear();
    for (long index = log.getLastIndex() + 1; scratch.position() < TRANSFER_BYTES; index++) {
      encodeEntry(index);
    }
    int length = scratch.position();
    log.appendBulk(
        scratch.flip(),
        TestCallbacks.adaptWrite(
            appended -> {
              bulkBytes += appended ? length : 0;
              log.deleteSegmentsBefore(log.getLastIndex());
              appendBulk(log);
            }));
  }

  private void scanFrom(ShardLog log, long index) {
    long start = log.readCached(index, entry) ? log.getFirstIndex() : index;
    log.readByIndex(
        start,
        TRANSFER_BYTES,
        IoClass.HISTORICAL,
        new ReadCallback() {
          @Override
          public void onEntries(ByteBuffer entries) {
            for (int at = entries.position(); at < entries.limit(); at += entry.getLength()) {
              entry.wrap(entries, at);
            }
            scannedBytes += entries.remaining();
            scanFrom(log, entry.getIndex() + 1);
          }

          @Override
          public void onNotFound() {
            scanFrom(log, log.getFirstIndex());
          }

          @Override
          public void onDamaged(long firstIndex, long lastIndex) {
            throw new IllegalStateException("damage at firstIndex=" + firstIndex);
          }
        });
  }

  private void applyRetention() {
    if (logs.stream().mapToLong(ShardLog::getSizeBytes).sum() > RETAINED_BYTES) {
      for (ShardLog log : logs) {
        log.deleteSegmentsBefore((log.getFirstIndex() + log.getLastIndex()) / 2);
      }
    }
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
