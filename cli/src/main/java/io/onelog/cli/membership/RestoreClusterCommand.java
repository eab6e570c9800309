package io.onelog.cli.membership;

import static java.util.Objects.requireNonNull;

import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.metadata.identity.Declaration;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.config.NodeConfigReader;
import io.onelog.server.config.NodeResources;
import io.onelog.server.process.BackupDownload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code onelog restore}. */
@Command(
    name = "restore",
    description = {
      "Prepares a voter's empty data directory from the latest backup in the object store.",
      "Run it on every voter of the new cluster, and then start all nodes. With"
          + " object_store.read_only it is a rehearsal, which changes nothing in the store."
    })
public final class RestoreClusterCommand implements Callable<Integer> {
  private static final Duration NOTABLE_DELAY = Duration.ofMinutes(3);

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The new node's TOML file. ONELOG_* variables override its keys.")
  private Path configFile = Path.of("");

  @Option(
      names = "--fence",
      description =
          "Confirms that the previous cluster may never again write to the store. Required, except in a rehearsal.")
  private boolean isFenceConfirmed;

  @Option(
      names = "--latest",
      description =
          "Restores the latest backup of each shard, instead of the latest instant that all shards have. Consumers and sessions may then skip messages whose effects are lost.")
  private boolean prefersLatest;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    NodeConfig config =
        NodeConfigReader.readConfig(configFile, System.getenv(), NodeResources.UNLIMITED);
    if (!BackupDownload.isPossible(config)) {
      throw new CommandException(
          ExitCodes.USAGE,
          "expected a node with the controller role and object_store.url; other nodes need no preparation");
    }
    if (isFenceConfirmed == config.objectStore().isReadOnly()) {
      throw new CommandException(
          ExitCodes.USAGE,
          "expected either --fence, to replace the previous cluster, or object_store.read_only = true, for a rehearsal");
    }
    BackupDownload.Result result = BackupDownload.downloadBackup(config, prefersLatest);
    DataDirectoryOptions.writeDeclaration(
        requireNonNull(config.dataDirectory()), Declaration.NEW_CLUSTER);
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Node %d will restore cluster %s as of %s, with %d shards.%n",
        config.nodeId(), result.sourceClusterId(), result.time(), result.shardCount());
    if (!result.isCut()) {
      output.println(
          "These backups are from different instants. Reset each group that writes to other streams to that time.");
    }
    describeNewerBackups(result).ifPresent(output::println);
    if (!result.shardsWithoutBackup().isEmpty()) {
      output.printf(
          "These shards have no backup, and start empty: %s%n",
          String.join(", ", result.shardsWithoutBackup()));
    }
    output.printf(
        "New records get offsets from %d on, so that none is used twice.%n", result.firstOffset());
    output.println(
        isFenceConfirmed
            ? "The previous cluster can no longer write to the store. Stop its remaining nodes."
            : "This is a rehearsal. The store is unchanged.");
    output.printf(
        "The cluster forms when all of its voters and %d storage nodes run.%n",
        result.storageNodeCount());
    return ExitCodes.OK;
  }

  /** The shard that has blocked the cuts has no newer backup, so each shard counts by itself. */
  static Optional<String> describeNewerBackups(BackupDownload.Result result) {
    long notableMillis = result.time().plus(NOTABLE_DELAY).toEpochMilli();
    Map<String, Long> times = result.latestShardTimesMillis();
    LongSummaryStatistics newer =
        times.values().stream()
            .mapToLong(Long::longValue)
            .filter(time -> time > notableMillis)
            .summaryStatistics();
    if (newer.getCount() == 0) {
      return Optional.empty();
    }
    List<String> olderShards =
        times.entrySet().stream()
            .filter(entry -> entry.getValue() <= notableMillis)
            .map(Map.Entry::getKey)
            .toList();
    return Optional.of(
        "%d of %d shards have backups as of %s or later%s. %s"
            .formatted(
                newer.getCount(),
                times.size(),
                Instant.ofEpochMilli(newer.getMin()),
                olderShards.isEmpty() ? "" : "; the others are " + String.join(", ", olderShards),
                result.isCut()
                    ? "They are from different instants, and the new cluster deletes them. To restore them instead, repeat this command with --latest before you start any node."
                    : "Those are restored."));
  }
}
