package io.onelog.storage.log;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.LogStore;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.WriteCapacity;
import io.onelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log store in the subdirectory {@code log} of a data directory. Each shard loop uses it
 * through a {@link LogStore} of its own, and all share one write-ahead log, one manifest and the
 * I/O threads. The files do not depend on the loops, whose number may change between starts. It is
 * thread-safe.
 */
public final class SharedStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedStore.class);

  /** The reserve is this fraction of the write-ahead log, and sessions may use half of it. */
  private static final int RESERVE_DIVISOR = 8;

  private final Disk disk;
  private final WriteAheadLog wal;
  private final Checkpointer checkpointer;
  private final List<LogStore> views;

  private SharedStore(
      SharedServices services, List<Environment> shardLoops, ToIntFunction<ShardId> getLoopIndex) {
    disk = services.disk();
    wal = services.journal().getWal();
    checkpointer = services.journal().getCheckpointer();
    views =
        IntStream.range(0, shardLoops.size())
            .<LogStore>mapToObj(
                index ->
                    new DiskLogStore(
                        shardLoops.get(index),
                        this,
                        services,
                        shardId -> getLoopIndex.applyAsInt(shardId) == index))
            .toList();
  }

  /**
   * Creates or recovers the store, blocking the caller. Everything that it recovers is durable when
   * it returns. The time taken depends on {@code walBytes} and the number of files, and not on the
   * size of the logs. No other thread may run one of the loops meanwhile.
   *
   * @param environment the main loop, which runs the store's timers and coordinates checkpoints
   * @param minPosition an earlier result of {@link #getDurablePosition}, or 0. A store that ends
   *     before it is flagged as damaged, before any other write, so no restart outgrows the
   *     evidence.
   * @param getLoopIndex maps a shard to its loop's index in {@code shardLoops}
   */
  public static SharedStore open(
      Environment environment,
      FileSystem fileSystem,
      StorageConfig config,
      long minPosition,
      List<Environment> shardLoops,
      ToIntFunction<ShardId> getLoopIndex)
      throws IOException {
    StoreFiles files =
        StoreFiles.open(fileSystem, config.walBytes(), environment.loop().getRandom());
    SharedServices services =
        SharedServices.create(environment, fileSystem, config, shardLoops.size(), files.wal());
    SharedStore store = new SharedStore(services, shardLoops, getLoopIndex);
    boolean isWalDamaged = files.wal().isDamaged() || store.getDurablePosition() < minPosition;
    if (isWalDamaged) {
      LOG.error(
          "The write-ahead log ends at position={}, before its durable end; all logs are damaged",
          store.getDurablePosition());
    }
    services.journal().recover(files.manifest(), isWalDamaged, getLoopIndex);
    if (files.manifest().walBytes() != config.walBytes()) {
      LOG.info("Resizing the write-ahead log to walBytes={}", config.walBytes());
      store.checkpointer.drainAtStartup();
      store.disk.close();
      files.wal().close();
      return open(environment, fileSystem, config, minPosition, shardLoops, getLoopIndex);
    }
    store.registerGauges(environment.metrics());
    store.disk.startMonitoring();
    return store;
  }

  /** Returns the logs of one shard loop, which only that loop may use. */
  public LogStore getView(int loopIndex) {
    return views.get(loopIndex);
  }

  /** See {@link LogStore#getDurablePosition}. */
  public long getDurablePosition() {
    return wal.getDurablePosition();
  }

  /** See {@link LogStore#getWriteCapacity}. */
  public WriteCapacity getWriteCapacity() {
    long freeBytes = wal.getFreeBytes() - checkpointer.getWithheldBytes();
    long reserveBytes = wal.getCapacity() / RESERVE_DIVISOR;
    WriteCapacity diskCapacity = disk.getCapacity();
    if (diskCapacity == WriteCapacity.NONE
        || checkpointer.isAwaitingSpace()
        || freeBytes < reserveBytes / 2) {
      return WriteCapacity.NONE;
    }
    return freeBytes < reserveBytes ? WriteCapacity.RESERVE_ONLY : diskCapacity;
  }

  /** See {@link LogStore#close}. */
  @Override
  public void close() {
    disk.close();
    wal.close();
  }

  private void registerGauges(MeterRegistry metrics) {
    Gauge.builder("onelog.storage.wal.free.bytes", wal, WriteAheadLog::getFreeBytes)
        .register(metrics);
    Gauge.builder(
            "onelog.storage.writable",
            this,
            store -> store.getWriteCapacity() == WriteCapacity.NORMAL ? 1 : 0)
        .register(metrics);
  }
}
