package io.onelog.cli.membership;

import static java.util.Objects.requireNonNull;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.Confirmation;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.server.api.DataLossReport;
import io.onelog.server.api.UnreadableEntries;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code onelog node accept-loss}. */
@Command(
    name = "accept-loss",
    description = {
      "Ends the wait for nodes that will not return, or that run with an older or damaged data"
          + " directory. This can lose acknowledged data.",
      "The running nodes continue from what they have. Messages, sessions, group offsets and"
          + " settings that only the given nodes hold are lost, and their offsets may be reused."
          + " The command lists what may be lost before it asks for confirmation."
    })
final class AcceptLossCommand extends ApiCommand {
  @Parameters(paramLabel = "ID", arity = "0..*", description = "The nodes that health names.")
  private List<Integer> nodeIds = List.of();

  @Option(
      names = "--unreadable-entries",
      description =
          "Gives up the log entries that no replica can read instead, so that readers continue after them. ID then names the dead nodes with such a replica.")
  private boolean selectsUnreadableEntries;

  @Spec private @Nullable CommandSpec commandSpec;

  @Mixin private Confirmation confirmation = new Confirmation();
  @Mixin private ProgressWaiter waiter = new ProgressWaiter();

  private final Set<String> possibleLosses = new LinkedHashSet<>();

  @Override
  protected int runCommand(ApiClient client, Output output) throws InterruptedException {
    if (selectsUnreadableEntries) {
      acceptUnreadableEntries(client, output);
      return ExitCodes.OK;
    }
    if (nodeIds.isEmpty()) {
      throw new ParameterException(
          requireNonNull(commandSpec).commandLine(), "Missing required parameter: 'ID'");
    }
    DataLossReport preview = sendRequest(client, output, false);
    // A damaged last copy has no pending work, because only its leader knows of the damage.
    if (preview.pendingWork().isEmpty() && preview.possibleLosses().isEmpty()) {
      output.printResult(preview, "Nothing waits for nodes " + nodeIds + ".");
      return ExitCodes.OK;
    }
    confirmation.confirmAction("Continue without nodes " + nodeIds);
    waiter.waitUntilComplete(
        output, () -> sendRequest(client, output, true), DataLossReport::pendingWork);
    output.printResult(
        new DataLossReport(List.copyOf(possibleLosses), List.of()),
        "The cluster continues without nodes " + nodeIds + ".");
    return ExitCodes.OK;
  }

  private void acceptUnreadableEntries(ApiClient client, Output output)
      throws InterruptedException {
    String path = "/v1/unreadable-entries";
    UnreadableEntries preview = client.fetchDocument(path, UnreadableEntries.class);
    if (preview.spans().isEmpty()) {
      output.printResult(preview, "No replica reports unreadable entries.");
      return;
    }
    preview.spans().forEach(span -> output.printDiagnostic("will be lost: " + span.formatSpan()));
    confirmation.confirmAction("Give up these entries");
    var selection = new UnreadableEntries.SpanSelection(preview.spans(), nodeIds);
    waiter.waitUntilComplete(
        output,
        () -> client.sendRequest("POST", path, selection, UnreadableEntries.class),
        remaining ->
            remaining.spans().stream().map(UnreadableEntries.ShardSpan::formatSpan).toList());
    output.printResult(preview, "Readers continue after the lost entries.");
  }

  /** Prints each possible loss once. The shards are known only when the controller has a leader. */
  private DataLossReport sendRequest(ApiClient client, Output output, boolean isAccepted) {
    DataLossReport report =
        client.sendRequest(
            "POST",
            "/v1/data-loss",
            new DataLossReport.Selection(nodeIds, isAccepted),
            DataLossReport.class);
    for (String loss : report.possibleLosses()) {
      if (possibleLosses.add(loss)) {
        output.printDiagnostic("may be lost: " + loss);
      }
    }
    return report;
  }
}
