package io.onelog.storage.disk;

import static io.onelog.storage.TestCallbacks.adaptRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestCallbacks.ReadResult;
import io.onelog.storage.TestEntry;
import io.onelog.storage.log.SharedStore;
import io.onelog.storage.log.WalMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loops on real threads append to a small ring and read from its oldest end, which exposes the data
 * races that the simulator cannot. {@code -Dstorage.stressSteps=N} runs longer.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class SharedStoreStressTest {
  private static final int STEP_COUNT = Integer.getInteger("storage.stressSteps", 300);
  private static final int SHARD_COUNT = 8;
  private static final StorageConfig CONFIG = StorageConfig.SMALL.withSizes(512 << 10, 1 << 20);

  @TempDir private Path directory;
  private final AtomicLongArray durableIndexes = new AtomicLongArray(SHARD_COUNT);

  @Test
  void shouldKeepEveryDurableEntryAcrossThreadsAndRestarts() throws Exception {
    for (int loopCount : new int[] {4, 3, 2}) {
      runStore(loopCount, STEP_COUNT);
    }
    runStore(1, 0);

    assertThat(IntStream.range(0, SHARD_COUNT).mapToLong(durableIndexes::get))
        .allMatch(index -> index > STEP_COUNT / 2);
  }

  private void runStore(int loopCount, int stepCount) throws Exception {
    CallerThreadLoop mainLoop = new CallerThreadLoop();
    Environment environment = new Environment(mainLoop, new SimpleMeterRegistry());
    List<CallerThreadLoop> loops = Stream.generate(CallerThreadLoop::new).limit(loopCount).toList();
    AtomicInteger busyLoopCount = new AtomicInteger(loopCount);
    try (LocalFileSystem fileSystem = LocalFileSystem.open(directory, mainLoop);
        SharedStore store =
            SharedStore.open(
                environment,
                fileSystem,
                CONFIG,
                WalMark.NONE,
                loops.stream().map(environment::withLoop).toList(),
                shardId -> shardId.index() % loopCount);
        ExecutorService threads = Executors.newFixedThreadPool(loopCount)) {
      List<Future<Boolean>> results = new ArrayList<>();
      for (int index = 0; index < loopCount; index++) {
        CallerThreadLoop loop = loops.get(index);
        LoopWorkload workload = new LoopWorkload(loop, store.getView(index), index, loopCount);
        results.add(
            threads.submit(
                () -> {
                  try {
                    workload.runSteps(stepCount);
                  } finally {
                    busyLoopCount.decrementAndGet();
                    runUntilZero(loop, busyLoopCount);
                  }
                  return true;
                }));
      }
      runUntilZero(mainLoop, busyLoopCount);
      for (Future<Boolean> result : results) {
        result.get();
      }
    }
  }

  private static void runUntilZero(CallerThreadLoop loop, AtomicInteger counter)
      throws InterruptedException {
    loop.schedulePeriodic(Duration.ofMillis(10), () -> {});
    loop.runUntil(() -> counter.get() == 0);
  }

  private static TestEntry createEntry(ShardLog log, long index) {
    return new TestEntry(
        1, index, index - 1, 1, log.getShardId().index(), (int) (index * 997 % 3000));
  }

  private final class LoopWorkload implements LogStore.Listener {
    private final CallerThreadLoop loop;
    private final LogStore view;
    private final SplittableRandom random;
    private final List<ShardLog> logs = new ArrayList<>();
    private Thread loopThread;

    LoopWorkload(CallerThreadLoop loop, LogStore view, int loopIndex, int loopCount) {
      this.loop = loop;
      this.view = view;
      random = new SplittableRandom(loopIndex);
      view.setListener(this);
      for (int shard = loopIndex; shard < SHARD_COUNT; shard += loopCount) {
        logs.add(view.openLog(new ShardId(1, shard)));
      }
    }

    @Override
    public void onDurable(List<ShardLog> durableLogs) {
      assertThat(Thread.currentThread()).isSameAs(loopThread);
      assertThat(durableLogs).doesNotHaveDuplicates().isSubsetOf(logs);
      durableLogs.forEach(
          log -> durableIndexes.set(log.getShardId().index(), log.getDurableIndex()));
    }

    @Override
    public void onFailure(IOException cause) {
      throw new UncheckedIOException(cause);
    }

    void runSteps(int stepCount) throws InterruptedException {
      loopThread = Thread.currentThread();
      checkRecoveredLogs();
      for (int step = 0; step < stepCount; step++) {
        ShardLog log = logs.get(random.nextInt(logs.size()));
        for (int count = random.nextInt(4); count >= 0; count--) {
          log.append(createEntry(log, log.getLastIndex() + 1).encode());
        }
        log.setCommitPoint(log.getDurableIndex(), log.getDurableIndex());
        view.sync();
        checkOldestCachedEntry(log);
        checkRead(log, 1 + random.nextLong(log.getLastIndex()), 1);
        if (random.nextInt(4) == 0) {
          loop.runUntil(() -> log.getDurableIndex() == log.getLastIndex());
        }
      }
    }

    private void checkRecoveredLogs() throws InterruptedException {
      assertThat(view.isDamaged()).isFalse();
      for (ShardLog log : logs) {
        assertThat(log.getLastIndex())
            .isGreaterThanOrEqualTo(durableIndexes.get(log.getShardId().index()));
        long index = 1;
        while (index <= log.getLastIndex()) {
          index = checkRead(log, index, Integer.MAX_VALUE);
        }
      }
    }

    /** Pauses between the lookup and the use, as a preempted thread does. */
    private void checkOldestCachedEntry(ShardLog log) {
      Entry entry = new Entry();
      long index = log.getLastIndex();
      while (log.readCached(index, entry)) {
        index--;
      }
      if (random.nextInt(10) == 0) {
        LockSupport.parkNanos(random.nextLong(TimeUnit.MILLISECONDS.toNanos(20)));
      }
      checkEntry(log, index + 1, entry);
    }

    /** Returns the index that follows the entries of the read. */
    private long checkRead(ShardLog log, long firstIndex, int maxBytes)
        throws InterruptedException {
      List<ReadResult> results = new ArrayList<>();
      log.readByIndex(firstIndex, maxBytes, IoClass.CATCH_UP, adaptRead(results::add));
      loop.runUntil(() -> !results.isEmpty());
      ByteBuffer bytes = ((Entries) results.getFirst()).bytes();
      Entry entry = new Entry();
      long index = firstIndex;
      for (int position = 0; position < bytes.limit(); position += entry.getLength()) {
        checkEntry(log, index++, entry.wrap(bytes, position));
      }
      return index;
    }

    private static void checkEntry(ShardLog log, long index, Entry entry) {
      ByteBuffer expected = TestEntry.encodeAll(List.of(createEntry(log, index)));
      assertThat(entry.getBuffer().slice(entry.getPosition(), expected.remaining()))
          .isEqualTo(expected);
    }
  }
}
