package io.onelog.cli.membership;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.metadata.identity.Declaration;
import io.onelog.metadata.identity.IdentityFile;
import io.onelog.server.api.DeclarationReport;
import io.onelog.server.config.NodeConfig;
import io.onelog.storage.disk.ReadOnlyFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code onelog cluster}. */
@Command(
    name = "cluster",
    description = "Forms a new cluster, or starts one without absent nodes.",
    subcommands = {ClusterCommand.Init.class, ClusterCommand.StartWithout.class})
public final class ClusterCommand {
  private ClusterCommand() {}

  /**
   * Declares a new cluster in the first of {@code directories}, which is created if it is missing,
   * unless one of them belongs to a cluster. Returns whether it did.
   */
  public static boolean declareNewClusterUnlessFormed(List<Path> directories) throws IOException {
    for (Path directory : directories) {
      try (ReadOnlyFileSystem fileSystem = ReadOnlyFileSystem.openWithoutLock(directory)) {
        if (IdentityFile.readClusterId(fileSystem) != 0) {
          return false;
        }
      }
    }
    DataDirectoryOptions.writeDeclaration(
        Files.createDirectories(directories.getFirst()), Declaration.NEW_CLUSTER);
    return true;
  }

  @Command(
      name = "init",
      description = {
        "Forms a new cluster. Run it once, on the machine of one voter, before or after its start.",
        "The cluster forms when all of cluster.controllers run, unless one of them already has a"
            + " cluster. Never put this command into a start-up script: nodes whose volumes are"
            + " missing would form a second cluster."
      })
  static final class Init implements Callable<Integer> {
    @Mixin private DataDirectoryOptions options = new DataDirectoryOptions();
    @Spec private CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
      NodeConfig config = options.readConfig();
      if (config != null && !config.voters().containsKey(config.nodeId())) {
        throw new CommandException(
            ExitCodes.USAGE,
            "node %d is not in cluster.controllers; run this command for one of nodes %s"
                .formatted(config.nodeId(), new TreeSet<>(config.voters().keySet())));
      }
      Path directory = options.resolveDirectory();
      spec.commandLine()
          .getOut()
          .println(
              declareNewClusterUnlessFormed(List.of(directory))
                  ? "The cluster forms when all of its voters run."
                  : directory + " already belongs to a cluster; nothing has changed.");
      return ExitCodes.OK;
    }
  }

  @Command(
      name = "start-without",
      description = {
        "Lets a majority of the nodes start while the given ones are absent, until those return.",
        "It states that no running node has an older copy of its data directory. Then nothing is"
            + " lost, and no client has to restart. Otherwise use `onelog node accept-loss`."
      })
  static final class StartWithout extends ApiCommand {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "The nodes that health names.")
    private List<Integer> nodeIds = List.of();

    @Mixin private ProgressWaiter waiter = new ProgressWaiter();

    @Override
    protected int runCommand(ApiClient client, Output output) throws InterruptedException {
      DeclarationReport.AbsentNodes body = new DeclarationReport.AbsentNodes(nodeIds);
      DeclarationReport report =
          waiter.waitUntilComplete(
              output,
              () ->
                  client.sendRequest(
                      "POST", "/v1/cluster/start-without", body, DeclarationReport.class),
              DeclarationReport::pendingWork);
      output.printResult(
          report, "The cluster starts without nodes " + nodeIds + " until they return.");
      return ExitCodes.OK;
    }
  }
}
