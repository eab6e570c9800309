package io.onelog.storage.log;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.WriteCapacity;
import io.onelog.storage.log.LogChange.CreateLog;
import io.onelog.storage.log.LogChange.DeleteLog;
import io.onelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link LogStore} in the subdirectory {@code log} of a data directory. */
public final class DiskLogStore implements LogStore {
  private static final Logger LOG = LoggerFactory.getLogger(DiskLogStore.class);

  /** The reserve is this fraction of the write-ahead log, and sessions may use half of it. */
  private static final int RESERVE_DIVISOR = 8;

  private final Disk disk;
  private final Journal journal;
  private final StoreState state;
  private final WriteAheadLog wal;
  private final StoreServices services;
  private final Long2ObjectHashMap<ShardLog> logs = new Long2ObjectHashMap<>();
  private final List<ShardLog> durableLogs = new ArrayList<>();
  private @Nullable Listener listener;

  private DiskLogStore(
      Environment environment, FileSystem fileSystem, StorageConfig config, StoreFiles files) {
    disk = new Disk(environment, fileSystem, config);
    journal = new Journal(environment, disk, config, files.wal(), this::reportDurableLogs);
    state = journal.getState();
    wal = journal.getWal();
    services = StoreServices.create(environment, disk, journal, config);
  }

  /**
   * Creates or recovers the store, blocking the caller. Everything that it recovers is durable when
   * it returns. The time taken depends on {@code walBytes} and the number of files, and not on the
   * size of the logs.
   */
  public static LogStore open(Environment environment, FileSystem fileSystem, StorageConfig config)
      throws IOException {
    return open(environment, fileSystem, config, 0);
  }

  /**
   * Also flags the store as damaged if it ends before {@code minPosition}, an earlier result of
   * {@link #getDurablePosition}. It checks before it writes, so no restart outgrows the evidence.
   */
  public static LogStore open(
      Environment environment, FileSystem fileSystem, StorageConfig config, long minPosition)
      throws IOException {
    StoreFiles files =
        StoreFiles.open(fileSystem, config.walBytes(), environment.loop().getRandom());
    DiskLogStore store = new DiskLogStore(environment, fileSystem, config, files);
    boolean isWalDamaged = files.wal().isDamaged() || store.getDurablePosition() < minPosition;
    if (isWalDamaged) {
      LOG.error(
          "The write-ahead log ends at position={}, before its durable end; all logs are damaged",
          store.getDurablePosition());
    }
    store.journal.recover(files.manifest(), isWalDamaged);
    StoreFiles.deleteUnusedFiles(fileSystem, store.state.collectRecoveredPaths());
    if (files.manifest().walBytes() != config.walBytes()) {
      LOG.info("Resizing the write-ahead log to walBytes={}", config.walBytes());
      store.journal.getCheckpointer().drainAtStartup();
      store.disk.close();
      files.wal().close();
      return open(environment, fileSystem, config, minPosition);
    }
    store.state.getLogs().forEach(store::addLog);
    store.registerGauges(environment.metrics());
    store.disk.startMonitoring();
    return store;
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
    disk.setFailureHandler(listener::onFailure);
  }

  @Override
  public List<ShardId> getShardIds() {
    return state.getLogs().stream().map(LogState::getShardId).toList();
  }

  @Override
  public ShardLog openLog(ShardId shardId) {
    ShardLog log = logs.get(shardId.toLong());
    if (log != null) {
      return log;
    }
    journal.applyChange(shardId, new CreateLog());
    return addLog(state.getLog(shardId));
  }

  @Override
  public void deleteLog(ShardId shardId) {
    if (logs.remove(shardId.toLong()) != null) {
      journal.applyChange(shardId, new DeleteLog());
    }
  }

  @Override
  public void sync() {
    journal.sync();
  }

  @Override
  public void recordCommitLatency(long latencyNanos) {
    journal.getLatency().recordReplicatedCommit(latencyNanos);
  }

  @Override
  public WriteCapacity getWriteCapacity() {
    long freeBytes = wal.getFreeBytes() - journal.getCheckpointer().getWithheldBytes();
    long reserveBytes = wal.getCapacity() / RESERVE_DIVISOR;
    if (disk.getCapacity() == WriteCapacity.NONE
        || journal.getCheckpointer().isAwaitingSpace()
        || freeBytes < reserveBytes / 2) {
      return WriteCapacity.NONE;
    }
    return freeBytes < reserveBytes ? WriteCapacity.RESERVE_ONLY : disk.getCapacity();
  }

  @Override
  public boolean isDamaged() {
    return state.isDamaged();
  }

  @Override
  public void clearDamaged() {
    if (isDamaged()) {
      journal.setStoreDamaged(false);
    }
  }

  @Override
  public long getDurablePosition() {
    return wal.getDurablePosition();
  }

  @Override
  public void close() {
    disk.close();
    wal.close();
  }

  private ShardLog addLog(LogState logState) {
    ShardLog log = new DiskShardLog(logState, services);
    logs.put(logState.getShardId().toLong(), log);
    return log;
  }

  private void reportDurableLogs(List<LogState> logStates) {
    if (listener != null) {
      durableLogs.clear();
      for (LogState logState : logStates) {
        durableLogs.add(requireNonNull(logs.get(logState.getShardId().toLong())));
      }
      listener.onDurable(durableLogs);
    }
  }

  /** The gauges read single fields without synchronization, which is precise enough. */
  private void registerGauges(MeterRegistry metrics) {
    Gauge.builder("onelog.storage.wal.free.bytes", wal, WriteAheadLog::getFreeBytes)
        .register(metrics);
    Gauge.builder("onelog.storage.writable", this, store -> store.isAcceptingWrites() ? 1 : 0)
        .register(metrics);
  }
}
