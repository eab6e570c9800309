package io.onelog.storage.log;

import static org.agrona.BitUtil.align;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.DiskFullException;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.UnsupportedFormatException;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.segment.SegmentFile;
import io.onelog.storage.segment.SegmentKey;
import io.onelog.storage.wal.WalCursor;
import io.onelog.storage.wal.WalFile;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifest and the write-ahead log that a boot starts from. A manifest without a write-ahead
 * log is written before one is created, so a missing file is always damage and never a first boot
 * that was interrupted.
 */
record StoreFiles(Manifest manifest, WalFile wal, boolean isWalNew) {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFiles.class);

  /** Opens both files. It creates those that are missing, and records any loss in the manifest. */
  static StoreFiles open(FileSystem fileSystem, int walBytes, RandomGenerator random)
      throws IOException {
    StoreFiles files = openOrCreateFiles(fileSystem, walBytes, random);
    if (files.manifest.hasStoredKey()) {
      return files;
    }
    // The new manifest also keeps an earlier release from taking new entries for damage.
    Manifest manifest = files.manifest.withNewKey(files.wal.getNextGeneration()).write(fileSystem);
    return new StoreFiles(manifest, files.wal, files.isWalNew);
  }

  private static StoreFiles openOrCreateFiles(
      FileSystem fileSystem, int walBytes, RandomGenerator random) throws IOException {
    fileSystem.createDirectories(DataPaths.SHARDS);
    // After a process crash, the manifest that is visible may not be the durable one.
    fileSystem.syncDirectory("");
    fileSystem.syncDirectory(DataPaths.ROOT);
    Manifest manifest = Manifest.read(fileSystem);
    if (manifest == null) {
      manifest = createEmptyManifest(fileSystem);
    } else if (manifest.walBytes() != Manifest.NO_WAL) {
      if (getWalSize(fileSystem) == manifest.walBytes()) {
        WalFile wal =
            WalFile.recover(fileSystem, DataPaths.WAL, manifest.walBytes(), manifest.cursor());
        repairManifest(fileSystem, manifest);
        return new StoreFiles(manifest, wal, false);
      }
      LOG.error("{} is missing or has the wrong size; all logs are damaged", DataPaths.WAL);
      manifest = manifest.withLostWal().write(fileSystem);
    }
    // An intact store keeps its id and positions, so that a mark recorded elsewhere stays
    // comparable.
    long walId =
        manifest.damaged() || manifest.cursor().walId() == 0
            ? random.nextLong()
            : manifest.cursor().walId();
    long position = align(manifest.cursor().position(), fileSystem.getBlockSize());
    WalCursor cursor = new WalCursor(walId, position, manifest.cursor().generation());
    WalFile wal = WalFile.create(fileSystem, DataPaths.WAL, walBytes, cursor);
    fileSystem.syncDirectory(DataPaths.ROOT);
    return new StoreFiles(manifest.withWal(cursor, walBytes).write(fileSystem), wal, true);
  }

  /**
   * Fails if one of {@code paths} exists but may not be read, or is a snapshot of a newer format.
   * Neither must pass for damage.
   */
  static void checkShardFiles(FileSystem fileSystem, Set<String> paths) throws IOException {
    for (String path : new TreeSet<>(paths)) {
      try (DiskFile file = fileSystem.openForReading(path, false)) {
        if (path.endsWith(DataPaths.SNAPSHOT_SUFFIX)) {
          FileEnvelope.checkVersion(path, file);
        }
      } catch (AccessDeniedException | UnsupportedFormatException refusal) {
        throw refusal;
      } catch (IOException failure) {
        LOG.debug("Cannot open {}, which its first read will report", path, failure);
      }
    }
  }

  /** Deletes every shard file but {@code usedPaths}, durably, because its name may be reused. */
  static void deleteUnusedFiles(FileSystem fileSystem, Set<String> usedPaths) throws IOException {
    for (String name : fileSystem.list(DataPaths.SHARDS)) {
      String path = DataPaths.SHARDS + "/" + name;
      if (!usedPaths.contains(path)) {
        fileSystem.delete(path);
      }
    }
    fileSystem.syncDirectory(DataPaths.SHARDS);
  }

  static void markMissingSegments(FileSystem fileSystem, List<StoreState> states)
      throws IOException {
    Set<String> paths = new HashSet<>();
    fileSystem.list(DataPaths.SHARDS).forEach(name -> paths.add(DataPaths.SHARDS + "/" + name));
    states.stream()
        .flatMap(state -> state.getFiles().getRecoveredFiles().stream())
        .filter(file -> !paths.contains(file.getPath()))
        .forEach(SegmentFile::markMissing);
  }

  private static void repairManifest(FileSystem fileSystem, Manifest manifest) throws IOException {
    if (Manifest.hasDamagedCopy(fileSystem)) {
      LOG.warn("One of the two copies in {} is damaged; rewriting the file", DataPaths.MANIFEST);
      try {
        manifest.write(fileSystem);
      } catch (DiskFullException e) {
        LOG.warn("The next checkpoint will rewrite {}: {}", DataPaths.MANIFEST, e.toString());
      }
    }
  }

  private static Manifest createEmptyManifest(FileSystem fileSystem) throws IOException {
    boolean damaged =
        fileSystem.exists(DataPaths.MANIFEST)
            || fileSystem.exists(DataPaths.WAL)
            || !fileSystem.list(DataPaths.SHARDS).isEmpty();
    if (damaged) {
      LOG.error("{} is missing or damaged; all logs are lost", DataPaths.MANIFEST);
    }
    return new Manifest(
            new WalCursor(0, 0, 0), Manifest.NO_WAL, SegmentKey.generateKey(0), damaged, List.of())
        .write(fileSystem);
  }

  static long getWalSize(FileSystem fileSystem) throws IOException {
    if (!fileSystem.exists(DataPaths.WAL)) {
      return -1;
    }
    try (DiskFile file = fileSystem.openForReading(DataPaths.WAL, true)) {
      return file.getSize();
    }
  }
}
