package io.onelog.storage.log;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.LogStore;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.UnreadableStoreException;
import io.onelog.storage.WriteCapacity;
import io.onelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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
  private final long walId;
  private final WriteAheadLog wal;
  private final Checkpointer checkpointer;
  private final List<LogStore> views;
  private @Nullable StoreReplacement replacement;

  private SharedStore(
      SharedServices services,
      long walId,
      List<Environment> shardLoops,
      ToIntFunction<ShardId> getLoopIndex) {
    this.walId = walId;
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
   * @param expectedMark an earlier {@link #getWalId} and {@link #getDurablePosition}. A store that
   *     does not include it is flagged as damaged, before any other write, so no restart outgrows
   *     the evidence.
   * @param getLoopIndex maps a shard to its loop's index in {@code shardLoops}
   */
  public static SharedStore open(
      Environment environment,
      FileSystem fileSystem,
      StorageConfig config,
      WalMark expectedMark,
      List<Environment> shardLoops,
      ToIntFunction<ShardId> getLoopIndex)
      throws IOException {
    SharedStore store =
        tryOpen(environment, fileSystem, config, expectedMark, shardLoops, getLoopIndex);
    return store != null
        ? store
        : open(environment, fileSystem, config, WalMark.NONE, shardLoops, getLoopIndex);
  }

  /**
   * Like {@link #open}, but if the store is unreadable, returns an empty one that is damaged and
   * {@linkplain LogStore#isProvisional provisional}.
   */
  public static SharedStore openOrReplace(
      Environment environment,
      FileSystem fileSystem,
      StorageConfig config,
      WalMark expectedMark,
      List<Environment> shardLoops,
      ToIntFunction<ShardId> getLoopIndex)
      throws IOException {
    fileSystem.delete(ReplacementFileSystem.DIRECTORY);
    try {
      return open(environment, fileSystem, config, expectedMark, shardLoops, getLoopIndex);
    } catch (UnreadableStoreException failure) {
      LOG.error(
          "{}; the log store will be replaced if all its shards have leaders on other nodes",
          failure.getMessage());
      ReplacementFileSystem redirected = new ReplacementFileSystem(fileSystem);
      SharedStore store =
          open(environment, redirected, config, WalMark.UNREACHABLE, shardLoops, getLoopIndex);
      store.replacement =
          new StoreReplacement(environment.loop(), redirected, shardLoops.size(), failure);
      return store;
    }
  }

  /** Returns the direct memory that {@link #open} needs for the stored write-ahead log, if any. */
  public static long readStoredWalBytes(FileSystem fileSystem) throws IOException {
    return Math.max(0, StoreFiles.getWalSize(fileSystem));
  }

  /**
   * Returns null after draining a write-ahead log that must be recreated. Its ring is unreachable
   * then, so the JVM can free that direct memory for the new ring.
   */
  private static @Nullable SharedStore tryOpen(
      Environment environment,
      FileSystem fileSystem,
      StorageConfig config,
      WalMark expectedMark,
      List<Environment> shardLoops,
      ToIntFunction<ShardId> getLoopIndex)
      throws IOException {
    StoreFiles files =
        StoreFiles.open(fileSystem, config.walBytes(), environment.loop().getRandom());
    SharedServices services =
        SharedServices.create(environment, fileSystem, config, shardLoops.size(), files);
    // A log belongs to the loop of its shard, whatever its generation.
    ToIntFunction<ShardId> getOwnerIndex =
        logId -> getLoopIndex.applyAsInt(logId.withoutLogGeneration());
    SharedStore store =
        new SharedStore(services, files.manifest().cursor().walId(), shardLoops, getOwnerIndex);
    WalMark mark = new WalMark(store.getWalId(), store.getDurablePosition());
    boolean isRolledBack = !mark.includesMark(expectedMark);
    boolean isWalDamaged = files.wal().isDamaged() || isRolledBack;
    if (isWalDamaged) {
      LOG.error(
          "The write-ahead log lacks durable writes, so all logs are damaged: mark={}, expectedMark={}",
          mark,
          expectedMark);
    }
    services.journal().recover(files.manifest(), isWalDamaged, getOwnerIndex);
    // A log that has gone back takes a new id, since it will repeat the positions that it has lost.
    if (files.manifest().walBytes() != config.walBytes() || (isRolledBack && !files.isWalNew())) {
      LOG.info("Recreating the write-ahead log with walBytes={}", config.walBytes());
      store.checkpointer.drainAtStartup();
      store.disk.close();
      files.wal().close();
      return null;
    }
    services.journal().startLoops();
    store.registerGauges(environment.metrics());
    store.disk.startMonitoring();
    return store;
  }

  /** Returns the logs of one shard loop, which only that loop may use. */
  public LogStore getView(int loopIndex) {
    return views.get(loopIndex);
  }

  /**
   * Runs {@code action} now or, on the main loop, when the store stops being provisional. Until
   * then its {@link WalMark} must not be recorded, because that would refute the original's.
   */
  public void runWhenPermanent(Runnable action) {
    if (replacement == null || replacement.isComplete()) {
      action.run();
    } else {
      replacement.addCompletionListener(action);
    }
  }

  boolean isProvisional() {
    return replacement != null && !replacement.isComplete();
  }

  void approveReplacement(boolean mustKeepOriginal) {
    requireNonNull(replacement).addApproval(mustKeepOriginal);
  }

  /** See {@link WalMark}. */
  public long getWalId() {
    return walId;
  }

  /** See {@link LogStore#getDurablePosition}. */
  public long getDurablePosition() {
    return wal.getDurablePosition();
  }

  /**
   * Starts a sync, even if the store is idle, and returns the {@link #getDurablePosition} that it
   * will reach. A full store adds no frame for it, because it cannot free the ring.
   */
  public long startProbeSync() {
    if (getWriteCapacity() == WriteCapacity.NORMAL) {
      wal.appendEmptyFrame();
    }
    long position = wal.getHead();
    wal.sync(position);
    return position;
  }

  /** See {@link LogStore#getWriteCapacity}. */
  public WriteCapacity getWriteCapacity() {
    long freeBytes = wal.getFreeBytes() - checkpointer.getWithheldBytes();
    long reserveBytes = wal.getCapacity() / RESERVE_DIVISOR;
    WriteCapacity diskCapacity = disk.getCapacity();
    // Removals are not paced, because a checkpoint that waits for space releases nothing.
    if (diskCapacity != WriteCapacity.NORMAL && wal.getFreeBytes() < reserveBytes / 2) {
      return WriteCapacity.RETENTION_ONLY;
    }
    if (diskCapacity == WriteCapacity.NONE
        || checkpointer.isAwaitingSpace()
        || freeBytes < reserveBytes / 2) {
      return WriteCapacity.NONE;
    }
    return freeBytes < reserveBytes ? WriteCapacity.RESERVE_LOW : diskCapacity;
  }

  /** Returns whether the disk's free space, and not the write buffer, limits the writes. */
  public boolean isDiskFull() {
    return disk.getCapacity() != WriteCapacity.NORMAL;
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
