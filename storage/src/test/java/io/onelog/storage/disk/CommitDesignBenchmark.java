package io.onelog.storage.disk;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.time.AppendTime;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.SingleLoopStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/**
 * Compares the shared write-ahead log with {@link DirectSyncStore}. The arguments are an empty
 * directory, {@code wal} or {@code direct}, {@code local} or {@code throttled}, the shard count and
 * MB/s. See journal/20-write-ahead-log-and-commit-quorum.md.
 */
public final class CommitDesignBenchmark {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(2);
  private static final Duration WARM_UP = Duration.ofMillis(1500);
  private static final Duration MEASUREMENT = Duration.ofSeconds(3);
  private static final int MAX_PAYLOAD_BYTES = 4096;

  /** The part of a store that a group commit uses. Shards are numbered from 0. */
  interface Store {
    boolean isWritable(int shard);

    void append(int shard, Entry entry);

    long getDurableIndex(int shard);

    void sync();
  }

  private record WalStore(LogStore store, List<ShardLog> logs) implements Store {
    @Override
    public boolean isWritable(int shard) {
      return store.isAcceptingWrites();
    }

    @Override
    public void append(int shard, Entry entry) {
      logs.get(shard).append(entry);
    }

    @Override
    public long getDurableIndex(int shard) {
      return logs.get(shard).getDurableIndex();
    }

    @Override
    public void sync() {
      store.sync();
    }
  }

  private record Sample(long dueNanos, int shard, long index) {}

  private final CallerThreadLoop loop;
  private final Store store;
  private final long[] lastIndexes;
  private final long bytesPerCommit;
  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteBuffer payload = ByteBuffer.allocateDirect(MAX_PAYLOAD_BYTES);
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(2 * MAX_PAYLOAD_BYTES);
  private final ByteBuffer noState = ByteBuffer.allocate(0);
  private final Entry entry = new Entry();
  private final List<Sample> pendingSamples = new ArrayList<>();
  private final LongArrayList latencyNanos = new LongArrayList();
  private long nextCommitNanos = System.nanoTime();
  private long appendedBytes;
  private long refusedBytes;
  private long lastAppendNanos;
  private long longestRefusalNanos;

  private CommitDesignBenchmark(
      CallerThreadLoop loop, Store store, int shardCount, int megabytesPerSecond) {
    this.loop = loop;
    this.store = store;
    this.lastIndexes = new long[shardCount];
    this.bytesPerCommit = megabytesPerSecond * 1000 * COMMIT_INTERVAL.toMillis();
    while (payload.hasRemaining()) {
      payload.putLong(random.nextLong());
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int shardCount = Integer.parseInt(arguments[3]);
    CallerThreadLoop loop = new CallerThreadLoop();
    try (LocalFileSystem local = LocalFileSystem.open(Path.of(arguments[0]), loop)) {
      FileSystem fileSystem =
          arguments[2].equals("throttled") ? new ThrottledDisk().wrapFileSystem(local) : local;
      Store store =
          arguments[1].equals("direct")
              ? new DirectSyncStore(fileSystem, shardCount)
              : openWalStore(loop, fileSystem, shardCount);
      new CommitDesignBenchmark(loop, store, shardCount, Integer.parseInt(arguments[4])).runLoad();
    }
  }

  private static Store openWalStore(CallerThreadLoop loop, FileSystem fileSystem, int shardCount)
      throws IOException {
    LogStore store =
        SingleLoopStore.open(
            new Environment(loop, new SimpleMeterRegistry()), fileSystem, StorageConfig.DEFAULT);
    return new WalStore(
        store,
        IntStream.range(0, shardCount)
            .mapToObj(shard -> store.openLog(new ShardId(1, shard)))
            .toList());
  }

  private void runLoad() throws InterruptedException {
    runCommits();
    runFor(WARM_UP);
    latencyNanos.clear();
    appendedBytes = 0;
    refusedBytes = 0;
    longestRefusalNanos = 0;
    Duration cpuAtStart = getProcessCpuTime();
    runFor(MEASUREMENT);
    long[] sorted = latencyNanos.longStream().sorted().toArray();
    double millis = (double) MEASUREMENT.toMillis();
    System.out.printf(
        "append=%.0f refused=%.0f MB/s p50=%.1f p99=%.1f ms cores=%.2f longestRefusal=%.0f ms%n",
        appendedBytes / 1e3 / millis,
        refusedBytes / 1e3 / millis,
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6,
        getProcessCpuTime().minus(cpuAtStart).toMillis() / millis,
        longestRefusalNanos / 1e6);
  }

  private void runFor(Duration duration) throws InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    loop.runUntil(
        () -> {
          pendingSamples.removeIf(this::recordIfDurable);
          return System.nanoTime() > endNanos;
        });
  }

  private boolean recordIfDurable(Sample sample) {
    boolean isDurable = store.getDurableIndex(sample.shard) >= sample.index;
    if (isDurable) {
      latencyNanos.addLong(System.nanoTime() - sample.dueNanos);
    }
    return isDurable;
  }

  private void runCommits() {
    for (long nowNanos = System.nanoTime();
        nextCommitNanos <= nowNanos;
        nextCommitNanos += COMMIT_INTERVAL.toNanos()) {
      appendEntries();
    }
    store.sync();
    loop.schedule(Duration.ofNanos(nextCommitNanos - System.nanoTime()), this::runCommits);
  }

  /** Appends one commit interval's entries to unevenly chosen shards, and times the first. */
  private void appendEntries() {
    long offeredBytes = 0;
    while (offeredBytes < bytesPerCommit) {
      int shard = (int) (lastIndexes.length * random.nextDouble() * random.nextDouble());
      int length = random.nextInt(MAX_PAYLOAD_BYTES / 4, MAX_PAYLOAD_BYTES);
      if (store.isWritable(shard)) {
        long index = ++lastIndexes[shard];
        payload.clear().limit(length);
        store.append(
            shard,
            entry.encode(
                scratch.clear(),
                EntryType.DATA,
                1,
                index,
                index - 1,
                1,
                index,
                AppendTime.fromTimestamp(index),
                noState,
                payload));
        appendedBytes += length;
        lastAppendNanos = nextCommitNanos;
        if (offeredBytes == 0) {
          pendingSamples.add(new Sample(nextCommitNanos, shard, index));
        }
      } else {
        refusedBytes += length;
        longestRefusalNanos = Math.max(longestRefusalNanos, nextCommitNanos - lastAppendNanos);
      }
      offeredBytes += length;
    }
  }

  private static Duration getProcessCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
