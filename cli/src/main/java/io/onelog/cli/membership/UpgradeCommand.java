package io.onelog.cli.membership;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Table;
import io.onelog.server.api.UpgradeStatus;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code onelog upgrade}. */
@Command(
    name = "upgrade",
    description = "Shows the nodes' builds, and finalizes an upgrade.",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
  private static final String PATH = "/v1/upgrade";

  private UpgradeCommand() {}

  @Command(name = "status", description = "Shows the cluster version and each node's build.")
  static final class Status extends ApiCommand {
    @Override
    protected int runCommand(ApiClient client, Output output) {
      UpgradeStatus status = client.fetchDocument(PATH, UpgradeStatus.class);
      Table nodes = new Table("NODE", "ALIVE", "BUILD", "NEWEST VERSION");
      status
          .nodes()
          .forEach(
              node -> nodes.addRow(node.id(), node.alive(), node.build(), node.newestVersion()));
      output.printResult(
          status,
          () -> {
            output.printTable(nodes);
            output.printLine("");
            output.printLine(describeVersion(status) + describeNextStep(status));
          });
      return ExitCodes.OK;
    }

    private static String describeNextStep(UpgradeStatus status) {
      if (!status.pendingWork().isEmpty()) {
        return " Version %d is pending: %s."
            .formatted(status.availableVersion(), String.join("; ", status.pendingWork()));
      }
      return status.availableVersion() > status.activeVersion()
          ? " `onelog upgrade finalize` raises it to %d.".formatted(status.availableVersion())
          : "";
    }
  }

  @Command(
      name = "finalize",
      description =
          "Raises the cluster version to the newest one of the nodes' build. Older builds can then never run again.")
  static final class Finalize extends ApiCommand {
    @Mixin private ProgressWaiter waiter = new ProgressWaiter();

    @Override
    protected int runCommand(ApiClient client, Output output) throws InterruptedException {
      Supplier<UpgradeStatus> fetcher = () -> client.fetchDocument(PATH, UpgradeStatus.class);
      int version = fetcher.get().availableVersion();
      client.sendRequest("PUT", PATH, new UpgradeStatus.Finalization(version), UpgradeStatus.class);
      UpgradeStatus status =
          waiter.waitUntilComplete(
              output,
              fetcher,
              current -> current.activeVersion() >= version ? List.of() : current.pendingWork());
      output.printResult(status, describeVersion(status));
      return ExitCodes.OK;
    }
  }

  private static String describeVersion(UpgradeStatus status) {
    return "The cluster version is " + status.activeVersion() + ".";
  }
}
