package io.onelog.server.process;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.identity.Declaration;
import io.onelog.server.config.NodeConfig;
import io.onelog.tiering.restore.RestorePlanFile;
import io.onelog.tiering.restore.RestorePlanner;
import io.onelog.tiering.store.BlockingStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Prepares a data directory from the object store, for {@code onelog restore}. It blocks. */
public final class BackupDownload {
  /**
   * What the cluster will be restored to.
   *
   * @param time everything that the source had committed by then is restored
   * @param isCut whether all parts are from one instant
   * @param latestShardTimesMillis the time of each shard's latest backup, by {@code STREAM/INDEX}
   * @param shardsWithoutBackup the shards that start empty, as {@code STREAM/INDEX}
   */
  public record Result(
      String sourceClusterId,
      Instant time,
      boolean isCut,
      Map<String, Long> latestShardTimesMillis,
      long firstOffset,
      int storageNodeCount,
      int shardCount,
      List<String> shardsWithoutBackup) {}

  private BackupDownload() {}

  /** Returns whether {@code config} is that of a voter with an object store. */
  public static boolean isPossible(NodeConfig config) {
    return config.hasRole(NodeRole.CONTROLLER) && config.objectStore().location() != null;
  }

  /** Fences the store's owner, unless {@code config} only reads the store. */
  public static Result downloadBackup(NodeConfig config, boolean prefersLatest) throws IOException {
    Path directory = Files.createDirectories(requireNonNull(config.dataDirectory()));
    requireUnusedDirectory(directory);
    BlockingStore store =
        requireNonNull(config.objectStore().location())
            .openBlockingStore(1, config.modules().tiering().requestTimeout());
    RestorePlanner.Report report =
        new RestorePlanner(store)
            .planRestore(
                config.objectStore().isReadOnly(),
                prefersLatest ? RestorePlanner.Selection.LATEST : RestorePlanner.Selection.CUT,
                System.currentTimeMillis());
    writePlan(directory, report.plan().encode(ClusterVersion.NEWEST));
    RestorePoint point = report.plan().point();
    return new Result(
        point.sourceClusterId(),
        Instant.ofEpochMilli(point.timeMillis()),
        point.isCut(),
        report.latestShardTimes(),
        point.firstOffset(),
        Math.max(
            report.plan().toBackup().getMinNodeCount(),
            config.modules().metadata().clusterSettings().initialNodeCount()),
        report.shardCount(),
        report.shardsWithoutBackup());
  }

  private static void requireUnusedDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      Set<String> allowedNames =
          Set.of(RestorePlanFile.PATH, Declaration.NEW_CLUSTER.getFileName(), "lost+found");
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

  /** An interrupted write fails the file's checksum, which keeps the node from starting. */
  private static void writePlan(Path directory, byte[] contents) throws IOException {
    Path file = Files.write(directory.resolve(RestorePlanFile.PATH), contents);
    for (Path written : List.of(file, directory)) {
      if (Files.getAttribute(written, "unix:uid").equals(0)) {
        Files.setOwner(written, Files.getOwner(directory));
      }
      try (FileChannel channel = FileChannel.open(written)) {
        channel.force(true);
      }
    }
  }
}
