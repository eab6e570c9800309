package io.onelog.storage.log;

import io.onelog.core.ShardId;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.Snapshot;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.segment.Segment;
import io.onelog.storage.segment.SegmentFiles;
import io.onelog.storage.segment.SegmentReader;
import io.onelog.storage.wal.WalBuffer;
import io.onelog.storage.wal.WalFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The logs of a stopped node as its next recovery would find them: the manifest with the
 * write-ahead log replayed in memory. It writes nothing, and blocks.
 */
public final class OfflineStore {
  /**
   * One shard's log.
   *
   * @param commitIndex the last index that the node knew to be committed
   * @param snapshotIndex 0 without a snapshot
   * @param isDamaged whether the node has flagged the log as missing entries
   */
  public record LogSummary(
      ShardId shardId,
      int lastEpoch,
      long firstIndex,
      long lastIndex,
      long commitIndex,
      long snapshotIndex,
      long startOffset,
      long endOffset,
      long sizeBytes,
      boolean isDamaged,
      List<StoredSegment> segments) {}

  /** A range of entries in the file {@code path}, which may be the write-ahead log. */
  public record StoredSegment(String path, SegmentSummary summary) {}

  private final FileSystem fileSystem;
  private final StoreState state;
  private final @Nullable WalBuffer walBuffer;
  private final long durablePosition;
  private final List<String> storeProblems = new ArrayList<>();
  private final SegmentReader reader;

  private OfflineStore(FileSystem fileSystem, Manifest manifest, long minPosition)
      throws IOException {
    this.fileSystem = fileSystem;
    StorageConfig config = StorageConfig.DEFAULT;
    reader = new SegmentReader(fileSystem, manifest.segmentKey(), config.ioBufferBytes());
    WalFile wal = loadWal(manifest, minPosition);
    if (Manifest.hasDamagedCopy(fileSystem)) {
      storeProblems.add(
          "one of the two copies in "
              + DataPaths.MANIFEST
              + " is damaged; the next start rewrites it");
    }
    durablePosition = wal == null ? 0 : wal.getRecoveredEnd();
    int generation = wal == null ? 0 : wal.getNextGeneration();
    state =
        new StoreState(
            new SegmentFiles(SegmentFiles.createFileIds(generation), 0, _ -> {}, _ -> {}),
            config,
            _ -> {});
    Recovery recovery = new Recovery(List.of(state), _ -> 0);
    recovery.restoreManifest(manifest);
    walBuffer = wal == null ? null : wal.replayFrames(recovery);
    if (state.isDamaged()) {
      storeProblems.add("the node has flagged its store as damaged, and has not repaired it yet");
    }
  }

  /**
   * Loads the store, or throws if {@code fileSystem} has no readable manifest.
   *
   * @param minPosition a position up to which the write-ahead log is known to have been durable
   */
  public static OfflineStore load(FileSystem fileSystem, long minPosition) throws IOException {
    Manifest manifest = Manifest.read(fileSystem);
    if (manifest == null) {
      throw new IOException(
          fileSystem.exists(DataPaths.MANIFEST)
              ? "both copies in " + DataPaths.MANIFEST + " are damaged, so every log is lost"
              : DataPaths.MANIFEST + " is missing; is this the data_dir of a storage node?");
    }
    return new OfflineStore(fileSystem, manifest, minPosition);
  }

  /** Returns the position at which the intact write-ahead log ends, or 0 without one. */
  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the damage that concerns all logs. */
  public List<String> listStoreProblems() {
    return List.copyOf(storeProblems);
  }

  public List<LogSummary> listLogs() {
    return state.getLogs().stream().map(this::summarizeLog).toList();
  }

  /** Checks a log's entries, its snapshot and its flag, and returns the damage. */
  public List<String> verifyLog(ShardId shardId, Consumer<Entry> visitor) throws IOException {
    LogState log = state.getLog(shardId);
    List<String> problems =
        scanLog(
            shardId,
            0,
            entry -> {
              visitor.accept(entry);
              return true;
            });
    readSnapshot(shardId, problems);
    if (log.isDamaged()) {
      problems.add("shard " + shardId + ": flagged as damaged, and not repaired yet");
    }
    return problems;
  }

  /**
   * Returns a log's snapshot. Its index is 0 if there is none, or if it is damaged, which is added
   * to {@code problems}.
   */
  public Snapshot readSnapshot(ShardId shardId, List<String> problems) {
    var reference = state.getLog(shardId).getSnapshot();
    if (!reference.equals(LogState.NO_SNAPSHOT)) {
      String path = DataPaths.getSnapshotPath(shardId, reference.fileId());
      try {
        return new Snapshot(reference.index(), SnapshotFiles.readFile(fileSystem, path));
      } catch (IOException e) {
        problems.add("shard " + shardId + ": cannot read " + path + ": " + e.getMessage());
      }
    }
    return new Snapshot(0, new byte[0]);
  }

  /**
   * Passes a log's intact entries to {@code visitor}, from the one that holds {@code firstOffset},
   * until it returns false. Returns the damage that the scan met.
   */
  public List<String> scanLog(ShardId shardId, long firstOffset, Predicate<Entry> visitor)
      throws IOException {
    LogState log = state.getLog(shardId);
    LogScan scan = new LogScan(log, firstOffset, visitor);
    for (Segment segment : log.getSegments().getAll()) {
      if (segment.getEndOffset() < firstOffset) {
        continue;
      }
      if (walBuffer != null && isInWal(segment)) {
        scan.scanWal(segment, walBuffer);
      } else {
        scan.scanFile(segment, reader);
      }
    }
    return scan.getProblems();
  }

  private @Nullable WalFile loadWal(Manifest manifest, long minPosition) throws IOException {
    if (manifest.walBytes() == Manifest.NO_WAL) {
      return null;
    }
    if (StoreFiles.getWalSize(fileSystem) != manifest.walBytes()) {
      storeProblems.add(
          DataPaths.WAL + " is missing or has the wrong size, so the latest entries are lost");
      return null;
    }
    WalFile wal =
        WalFile.inspect(fileSystem, DataPaths.WAL, manifest.walBytes(), manifest.cursor());
    if (wal.isDamaged() || wal.getRecoveredEnd() < minPosition) {
      storeProblems.add(
          DataPaths.WAL + " is damaged before its durable end, so the latest entries are lost");
    }
    return wal;
  }

  /** Replay lays entries out in new files, which exist only in memory. */
  private boolean isInWal(Segment segment) {
    return walBuffer != null && segment.getFile().isCached(segment.getFirstIndex(), walBuffer);
  }

  private LogSummary summarizeLog(LogState log) {
    return new LogSummary(
        log.getShardId(),
        log.getEpochs().getLastEpoch(),
        log.getFirstIndex(),
        log.getLastIndex(),
        log.getCommitIndex(),
        log.getSnapshot().index(),
        log.getStartOffset(),
        log.getEndOffset(),
        log.getSegments().getSizeBytes(),
        log.isDamaged(),
        log.getSegments().getAll().stream()
            .map(
                segment ->
                    new StoredSegment(
                        isInWal(segment) ? DataPaths.WAL : segment.getFile().getPath(),
                        segment.getSummary()))
            .toList());
  }
}
