package io.onelog.cli.membership;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.server.api.MembershipStatus;
import io.onelog.server.api.MembershipStatus.StopVerdict;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code onelog node} that precede a planned stop. */
final class StopCommands {
  private static final String LEASE_PATH = "/v1/nodes/%s/stop-lease";

  private StopCommands() {}

  /** Exits with 0 if the node may stop. */
  abstract static class VerdictCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The node's id.")
    private int nodeId;

    @Mixin private WaitOptions waitOptions = new WaitOptions();

    abstract StopVerdict fetchVerdict(ApiClient client, int stoppingNodeId);

    @Override
    protected final int runCommand(ApiClient client, Output output) throws InterruptedException {
      Supplier<StopVerdict> fetcher = () -> fetchVerdict(client, nodeId);
      StopVerdict verdict =
          waitOptions.isWaiting()
              ? waitOptions.getWaiter().waitUntilComplete(output, fetcher, StopVerdict::reasons)
              : fetcher.get();
      output.printResult(
          verdict,
          verdict.stoppable()
              ? "Node " + nodeId + " may stop."
              : "Node " + nodeId + " must not stop: " + String.join("; ", verdict.reasons()) + ".");
      return verdict.stoppable() ? ExitCodes.OK : ExitCodes.FAILURE;
    }
  }

  @Command(
      name = "can-stop",
      description = "Exits with 0 if the cluster would accept every write without this node.")
  static final class CanStop extends VerdictCommand {
    @Override
    StopVerdict fetchVerdict(ApiClient client, int stoppingNodeId) {
      return client.fetchDocument(
          ApiClient.formatPath("/v1/nodes/%s/stop-check", stoppingNodeId), StopVerdict.class);
    }
  }

  @Command(
      name = "reserve-stop",
      description =
          "Like can-stop, and gives the node a stop lease: other checks count it as stopped until it has restarted.")
  static final class ReserveStop extends VerdictCommand {
    @Option(names = "--force", description = "Skips the check, as before a stop of all nodes.")
    private boolean isForced;

    @Override
    StopVerdict fetchVerdict(ApiClient client, int stoppingNodeId) {
      return client.sendRequest(
          "PUT",
          ApiClient.formatPath(LEASE_PATH, stoppingNodeId),
          new MembershipStatus.StopLeaseRequest(isForced),
          StopVerdict.class);
    }
  }

  @Command(name = "cancel-stop", description = "Ends the stop lease of a node that keeps running.")
  static final class CancelStop extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The node's id.")
    private int nodeId;

    @Override
    protected int runCommand(ApiClient client, Output output) {
      output.printResult(
          ChangeCommand.sendChange(client, "DELETE", LEASE_PATH, nodeId),
          "Node " + nodeId + " holds no stop lease.");
      return ExitCodes.OK;
    }
  }
}
