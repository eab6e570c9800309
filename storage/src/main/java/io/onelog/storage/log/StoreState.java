package io.onelog.storage.log;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.LogChange.ClearLogDamage;
import io.onelog.storage.log.LogChange.CreateLog;
import io.onelog.storage.log.LogChange.DeleteLog;
import io.onelog.storage.log.LogChange.DeleteThrough;
import io.onelog.storage.log.LogChange.PutSegment;
import io.onelog.storage.log.LogChange.Reset;
import io.onelog.storage.log.LogChange.SetCommitPoint;
import io.onelog.storage.log.LogChange.SetSnapshot;
import io.onelog.storage.log.LogChange.SetStoreDamage;
import io.onelog.storage.log.LogChange.TruncateAfter;
import io.onelog.storage.log.Manifest.LogImage;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.segment.SegmentFile;
import io.onelog.storage.segment.SegmentFiles;
import io.onelog.storage.segment.SegmentList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of one loop's logs in memory: a manifest with the later {@link LogChange}s applied. */
final class StoreState {
  private final SegmentFiles files;
  private final StorageConfig config;
  private final Consumer<String> deleteWhenDurable;
  private final TreeMap<ShardId, LogState> logs = new TreeMap<>();
  private boolean damaged;

  StoreState(SegmentFiles files, StorageConfig config, Consumer<String> deleteWhenDurable) {
    this.files = files;
    this.config = config;
    this.deleteWhenDurable = deleteWhenDurable;
  }

  SegmentFiles getFiles() {
    return files;
  }

  Collection<LogState> getLogs() {
    return logs.values();
  }

  @Nullable LogState findLog(ShardId shardId) {
    return logs.get(shardId);
  }

  LogState getLog(ShardId shardId) {
    return requireNonNull(logs.get(shardId), () -> "no log for shardId=" + shardId);
  }

  boolean isDamaged() {
    return damaged;
  }

  void apply(ShardId shardId, LogChange change) {
    switch (change) {
      case CreateLog() -> createLog(shardId).setDamaged(damaged);
      case DeleteLog() -> {
        replaceSnapshot(getLog(shardId), LogState.NO_SNAPSHOT);
        getLog(shardId).delete();
        logs.remove(shardId);
      }
      case TruncateAfter truncation -> getLog(shardId).truncate(truncation);
      case DeleteThrough deletion -> getLog(shardId).deletePrefix(deletion);
      case Reset reset -> getLog(shardId).reset(reset);
      case LogChange.PutSegmentV1 old ->
          getLog(shardId)
              .putSegment(new PutSegment(old.fileId(), old.summary().toCurrent(), old.epochs()));
      case PutSegment segment -> getLog(shardId).putSegment(segment);
      case SetCommitPoint(long index, long offset) -> getLog(shardId).setCommitPoint(index, offset);
      case SetSnapshot snapshot -> replaceSnapshot(getLog(shardId), snapshot);
      case ClearLogDamage() -> getLog(shardId).setDamaged(false);
      case SetStoreDamage(boolean value) -> {
        damaged = value;
        logs.values().forEach(log -> log.setDamaged(value || log.isDamaged()));
      }
    }
  }

  /** Makes the logs that are created from now on intact, without a record. */
  void clearDamaged() {
    damaged = false;
  }

  List<LogImage> createImages() {
    return logs.values().stream().map(LogState::createImage).toList();
  }

  void restoreImage(LogImage image) {
    createLog(image.shardId()).restoreImage(image);
  }

  /**
   * Returns the paths that recovery must keep. The files that it has laid replayed entries out in
   * are not among them: a boot that left no frame behind may have written files of the same names.
   */
  Set<String> collectRecoveredPaths() {
    Set<String> paths = new HashSet<>();
    for (SegmentFile file : files.getRecoveredFiles()) {
      paths.add(file.getPath());
      paths.add(file.getIndexPath());
    }
    for (LogState log : logs.values()) {
      paths.add(DataPaths.getSnapshotPath(log.getShardId(), log.getSnapshot().fileId()));
    }
    return paths;
  }

  private LogState createLog(ShardId shardId) {
    LogState log = new LogState(shardId, new SegmentList(shardId, files, config));
    logs.put(shardId, log);
    return log;
  }

  private void replaceSnapshot(LogState log, SetSnapshot snapshot) {
    SetSnapshot previous = log.getSnapshot();
    if (!previous.equals(LogState.NO_SNAPSHOT)) {
      deleteWhenDurable.accept(DataPaths.getSnapshotPath(log.getShardId(), previous.fileId()));
    }
    log.setSnapshot(snapshot);
  }
}
