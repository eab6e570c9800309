package io.onelog.storage.log;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.net.Listener;
import io.onelog.storage.LogStore;
import io.onelog.storage.ScrubPosition;
import io.onelog.storage.ShardLog;
import io.onelog.storage.WriteCapacity;
import io.onelog.storage.log.LogChange.ClearLogDamage;
import io.onelog.storage.log.LogChange.CreateLog;
import io.onelog.storage.log.LogChange.DeleteLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One loop's view of a {@link SharedStore}. */
final class DiskLogStore implements LogStore {
  private final SharedStore store;
  private final SharedJournal sharedJournal;
  private final Predicate<ShardId> ownsShard;
  private final Journal journal;
  private final StoreState state;
  private final StoreServices services;
  private final ScrubPositionFiles scrubFiles;
  private final Long2ObjectHashMap<ShardLog> logs = new Long2ObjectHashMap<>();
  private final List<ShardLog> durableLogs = new ArrayList<>();
  private @Nullable Listener listener;
  private boolean hasClearedDamage;

  DiskLogStore(
      Environment environment,
      SharedStore store,
      SharedServices shared,
      Predicate<ShardId> ownsShard) {
    this.store = store;
    this.ownsShard = ownsShard;
    sharedJournal = shared.journal();
    StoreLoop loop = new StoreLoop(environment.loop(), shared.disk());
    long maxIndexBytes = shared.config().maxIndexBytes() / shared.loopCount();
    journal =
        new Journal(loop, sharedJournal, shared.config(), maxIndexBytes, this::reportDurableLogs);
    state = journal.getState();
    services = StoreServices.create(environment, shared, journal);
    scrubFiles = new ScrubPositionFiles(loop, shared.snapshotExecutor());
    sharedJournal.addJournal(journal);
    shared
        .disk()
        .addFailureHandler(cause -> environment.loop().execute(() -> reportFailure(cause)));
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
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
    if (state.findLog(shardId) == null) {
      createLog(shardId);
    }
    log = new DiskShardLog(state.getLog(shardId), services);
    logs.put(shardId.toLong(), log);
    return log;
  }

  @Override
  public void deleteLog(ShardId shardId) {
    if (state.findLog(shardId) != null) {
      logs.remove(shardId.toLong());
      journal.applyChange(shardId, new DeleteLog());
    }
  }

  @Override
  public void sync() {
    journal.sync();
  }

  @Override
  public void recordCommitLatency(long latencyNanos) {
    sharedJournal.getLatency().recordReplicatedCommit(latencyNanos);
  }

  @Override
  public WriteCapacity getWriteCapacity() {
    return store.getWriteCapacity();
  }

  @Override
  public long getWritableBytes() {
    return journal.getLoop().getDisk().getWritableBytes();
  }

  @Override
  public boolean hasReadOlderThan(Duration duration) {
    StoreLoop loop = journal.getLoop();
    return loop.getDisk().getReadMonitor().getOldestStartNanos()
        < loop.getEventLoop().getMonotonicNanos() - duration.toNanos();
  }

  @Override
  public boolean isDamaged() {
    return state.isDamaged();
  }

  @Override
  public void clearDamaged() {
    if (isDamaged()) {
      hasClearedDamage = true;
      sharedJournal.clearDamaged(journal);
    }
  }

  @Override
  public boolean isProvisional() {
    return store.isProvisional();
  }

  @Override
  public void approveReplacement(boolean mustKeepOriginal) {
    store.approveReplacement(mustKeepOriginal);
  }

  @Override
  public int getMaxEntryBytes() {
    return sharedJournal.getWal().getMaxPayloadBytes();
  }

  @Override
  public long getDurablePosition() {
    return store.getDurablePosition();
  }

  @Override
  public void readScrubPosition(int loopIndex, Consumer<@Nullable ScrubPosition> callback) {
    scrubFiles.readPosition(loopIndex, callback);
  }

  @Override
  public void writeScrubPosition(int loopIndex, ScrubPosition position, Runnable onDone) {
    scrubFiles.writePosition(loopIndex, position, onDone);
  }

  @Override
  public void close() {
    store.close();
  }

  long computeIndexBytes() {
    return state.getFiles().computeIndexBytes();
  }

  private void createLog(ShardId shardId) {
    checkInvariant(
        ownsShard.test(shardId.withoutLogGeneration()),
        "shardId=%s belongs to another loop",
        shardId);
    journal.applyChange(shardId, new CreateLog());
    if (hasClearedDamage) {
      // Recovery applies the stored flag, which stays set until the last loop has cleared it.
      journal.applyChange(shardId, new ClearLogDamage());
    }
  }

  private void reportDurableLogs(List<LogState> logStates) {
    if (listener != null) {
      durableLogs.clear();
      for (LogState logState : logStates) {
        durableLogs.add(openLog(logState.getShardId()));
      }
      listener.onDurable(durableLogs);
    }
  }

  private void reportFailure(IOException cause) {
    if (listener == null) {
      throw new UncheckedIOException(cause);
    }
    listener.onFailure(cause);
  }
}
