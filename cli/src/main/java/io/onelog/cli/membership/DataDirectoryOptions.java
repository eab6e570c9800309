package io.onelog.cli.membership;

import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.metadata.identity.Declaration;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.config.NodeConfigReader;
import io.onelog.server.config.NodeResources;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a data directory on this machine, and writes declarations into it. */
final class DataDirectoryOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The node's TOML file. ONELOG_* variables override its keys.")
  private @Nullable Path configFile;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "The node's data_dir.")
  private @Nullable Path dataDirectory;

  /** Returns null without {@code --config}. */
  @Nullable NodeConfig readConfig() {
    return configFile == null
        ? null
        : NodeConfigReader.readConfig(configFile, System.getenv(), NodeResources.UNLIMITED);
  }

  Path resolveDirectory() {
    NodeConfig config = readConfig();
    Path directory = config == null ? dataDirectory : config.dataDirectory();
    if (directory == null || (configFile != null && dataDirectory != null)) {
      throw new CommandException(
          ExitCodes.USAGE,
          "expected either --data-dir, or --config for a node with the storage or controller role");
    }
    return directory;
  }

  /** The file gets the directory's owner, because root may run the command for the node's user. */
  static void writeDeclaration(Path directory, Declaration declaration) throws IOException {
    Path file = Files.write(directory.resolve(declaration.getFileName()), new byte[0]);
    if (!Files.getOwner(file).equals(Files.getOwner(directory))
        && Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setOwner(file, Files.getOwner(directory));
    }
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
