package io.onelog.server.process;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.identity.Declaration;
import io.onelog.server.config.NodeConfig;
import io.onelog.tiering.restore.BackupDownloader;
import io.onelog.tiering.restore.RestoreFiles;
import io.onelog.tiering.store.BlockingStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Prepares a data directory from the object store, for {@code onelog restore}. It blocks. */
public final class BackupDownload {
  /**
   * What the cluster will be restored to.
   *
   * @param time everything that the source had committed by then is restored
   * @param shardsWithoutBackup the shards that start empty, as {@code STREAM/INDEX}
   */
  public record Result(
      String sourceClusterId,
      Instant time,
      long skippedOffsetCount,
      List<Integer> storageNodeIds,
      int shardCount,
      List<String> shardsWithoutBackup) {}

  private BackupDownload() {}

  /** Returns whether {@code config} has a data directory and an object store. */
  public static boolean isPossible(NodeConfig config) {
    return config.dataDirectory() != null && config.objectStore().location() != null;
  }

  /** Fences the store's owner, unless {@code config} only reads the store. */
  public static Result downloadBackup(NodeConfig config) throws IOException {
    Path directory = Files.createDirectories(requireNonNull(config.dataDirectory()));
    requireUnusedDirectory(directory);
    Path download = directory.resolve(RestoreFiles.DIRECTORY);
    if (Files.exists(download)) {
      // Without the plan, an interrupted repetition cannot pass as complete.
      Files.deleteIfExists(directory.resolve(RestoreFiles.PLAN_PATH));
      try (Stream<Path> files = Files.list(download)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
    }
    BlockingStore store =
        requireNonNull(config.objectStore().location())
            .openBlockingStore(1, config.modules().tiering().requestTimeout());
    BackupDownloader.Report report =
        new BackupDownloader(
                store, config.nodeId(), (path, contents) -> writeFile(directory, path, contents))
            .downloadBackup(config.objectStore().isReadOnly(), System.currentTimeMillis());
    RestorePoint point = report.point();
    return new Result(
        point.sourceClusterId(),
        Instant.ofEpochMilli(point.timeMillis()),
        point.skippedOffsetCount(),
        report.storageNodeIds(),
        report.shardCount(),
        report.shardsWithoutBackup());
  }

  private static void requireUnusedDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      Set<String> allowedNames =
          Set.of(RestoreFiles.DIRECTORY, Declaration.NEW_CLUSTER.getFileName(), "lost+found");
      List<String> names =
          children
              .map(child -> child.getFileName().toString())
              .filter(name -> !allowedNames.contains(name))
              .sorted()
              .toList();
      if (!names.isEmpty()) {
        throw new IOException(
            "data_dir %s must be empty, but holds %s".formatted(directory, names));
      }
    }
  }

  private static void writeFile(Path directory, String path, byte[] contents) throws IOException {
    Path file = directory.resolve(path);
    Path parent = Files.createDirectories(requireNonNull(file.getParent()));
    Files.write(file, contents);
    for (Path written : List.of(file, parent)) {
      if (Files.getAttribute(written, "unix:uid").equals(0)) {
        Files.setOwner(written, Files.getOwner(directory));
      }
      try (FileChannel channel = FileChannel.open(written)) {
        channel.force(true);
      }
    }
  }
}
