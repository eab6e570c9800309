package io.onelog.storage.log;

import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.EpochStart;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.UnreadableStoreException;
import io.onelog.storage.log.LogChange.SetCommitPoint;
import io.onelog.storage.log.LogChange.SetSnapshot;
import io.onelog.storage.migration.ManifestV1;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.segment.SegmentFiles;
import io.onelog.storage.segment.SegmentKey;
import io.onelog.storage.wal.WalCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of all logs at {@code cursor} in the write-ahead log. Its file holds two equal copies
 * in {@link FileEnvelope}s, because losing it means losing every log.
 *
 * @param walBytes the size of the write-ahead log, or {@link #NO_WAL}
 */
record Manifest(
    WalCursor cursor, int walBytes, SegmentKey segmentKey, boolean damaged, List<LogImage> logs) {
  /** Nothing follows the cursor, and the write-ahead log's file is to be created. */
  static final int NO_WAL = 0;

  /** The first tagged file id of a manifest of version 1. */
  private static final long NO_TAGGED_FILE = Long.MAX_VALUE;

  private static final RecordCodec<Manifest> CODEC = RecordCodec.of(Manifest.class);

  record LogImage(
      ShardId shardId,
      long firstIndex,
      long startOffset,
      List<EpochStart> epochs,
      List<SegmentImage> segments,
      SetCommitPoint commitPoint,
      SetSnapshot snapshot,
      boolean damaged) {}

  record SegmentImage(long fileId, SegmentSummary summary) {}

  /**
   * Returns null if the file is missing or both copies are damaged.
   *
   * @throws IOException if no copy is intact, and one is unreadable
   */
  static @Nullable Manifest read(FileSystem fileSystem) throws IOException {
    if (!fileSystem.exists(DataPaths.MANIFEST)) {
      return null;
    }
    IOException readFailure = null;
    try (DiskFile file = fileSystem.openForReading(DataPaths.MANIFEST, false)) {
      int copyLength = Math.toIntExact(file.getSize() / 2);
      for (long position : List.of(0, copyLength)) {
        ByteBuffer copy = ByteBuffer.allocate(copyLength);
        try {
          file.read(copy.duplicate(), position);
        } catch (IOException failure) {
          readFailure = failure;
        }
        ByteBuffer payload = FileEnvelope.unwrap(DataPaths.MANIFEST, copy);
        if (payload != null) {
          return FileEnvelope.getVersion(copy) == FileEnvelope.MIN_VERSION
              ? migrateManifest(ManifestV1.decode(payload))
              : CODEC.decode(payload);
        }
      }
    }
    if (readFailure != null) {
      throw new UnreadableStoreException(
          "cannot read " + DataPaths.MANIFEST + ": " + readFailure, readFailure);
    }
    return null;
  }

  private static Manifest migrateManifest(ManifestV1 old) {
    return new Manifest(
        old.cursor(),
        old.walBytes(),
        SegmentKey.generateKey(NO_TAGGED_FILE),
        old.damaged(),
        old.logs().stream().map(Manifest::migrateLog).toList());
  }

  private static LogImage migrateLog(ManifestV1.LogImageV1 old) {
    return new LogImage(
        old.shardId(),
        old.firstIndex(),
        old.startOffset(),
        old.epochs(),
        old.segments().stream()
            .map(segment -> new SegmentImage(segment.fileId(), segment.summary().toCurrent()))
            .toList(),
        new SetCommitPoint(old.commitIndex(), old.commitOffset()),
        new SetSnapshot(old.snapshotIndex(), old.snapshotFileId()),
        old.damaged());
  }

  /** Returns whether the two copies in the file differ, or one of them is unreadable. */
  static boolean hasDamagedCopy(FileSystem fileSystem) {
    byte[] contents;
    try {
      contents = fileSystem.readFile(DataPaths.MANIFEST);
    } catch (IOException _) {
      return true;
    }
    return contents != null
        && !Arrays.equals(
            contents, 0, contents.length / 2, contents, contents.length / 2, contents.length);
  }

  /** Atomically and durably replaces the file, and returns this manifest. */
  Manifest write(FileSystem fileSystem) throws IOException {
    byte[] copy = FileEnvelope.wrap(CODEC.encode(this));
    fileSystem.replaceFile(
        DataPaths.MANIFEST, ByteBuffer.allocate(2 * copy.length).put(copy).put(copy).flip());
    return this;
  }

  boolean hasStoredKey() {
    return segmentKey.firstTaggedFileId() != NO_TAGGED_FILE;
  }

  /**
   * Returns this manifest with a new key, for the files of the boots from {@code generation} on.
   */
  Manifest withNewKey(int generation) {
    SegmentKey key = SegmentKey.generateKey(SegmentFiles.getFirstFileId(generation));
    return new Manifest(cursor, walBytes, key, damaged, logs);
  }

  Manifest withWal(WalCursor newCursor, int newWalBytes) {
    return new Manifest(newCursor, newWalBytes, segmentKey, damaged, logs);
  }

  /** Returns the manifest of a store that has lost everything after the cursor. */
  Manifest withLostWal() {
    List<LogImage> damagedLogs =
        logs.stream()
            .map(
                log ->
                    new LogImage(
                        log.shardId,
                        log.firstIndex,
                        log.startOffset,
                        log.epochs,
                        log.segments,
                        log.commitPoint,
                        log.snapshot,
                        true))
            .toList();
    return new Manifest(cursor, NO_WAL, segmentKey, true, damagedLogs);
  }
}
