package io.onelog.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.Confirmation;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Table;
import io.onelog.server.api.TransactionView;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code onelog transaction}. */
@Command(
    name = "transaction",
    description = "Shows and aborts the transactions of Kafka producers.",
    subcommands = {
      TransactionCommand.ListTransactions.class,
      TransactionCommand.DescribeTransaction.class,
      TransactionCommand.AbortTransaction.class
    })
public final class TransactionCommand {
  private static final String PATH = "/v1/transactions/%s";

  private static @Nullable String formatAge(TransactionView transaction) {
    return transaction.ageMs() == null ? null : transaction.ageMs() + "ms";
  }

  @Command(name = "list", description = "Lists the unfinished transactions.")
  static final class ListTransactions extends ApiCommand {
    @Option(names = "--all", description = "Also lists the idle transactional ids.")
    private boolean includesIdle;

    @Override
    protected int runCommand(ApiClient client, Output output) {
      TransactionView.Listing listing =
          client.fetchDocument(
              "/v1/transactions?all=" + includesIdle, TransactionView.Listing.class);
      Table table = new Table("ID", "STATE", "PRODUCER", "AGE", "STREAMS");
      for (TransactionView transaction : listing.transactions()) {
        table.addRow(
            transaction.id(),
            transaction.state(),
            transaction.producerId(),
            formatAge(transaction),
            List.copyOf(transaction.partitions().keySet()));
      }
      output.printResult(listing, () -> output.printTable(table));
      return ExitCodes.OK;
    }
  }

  @Command(name = "describe", description = "Shows a transactional id and its partitions.")
  static final class DescribeTransaction extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The transactional id.")
    private String transactionalId = "";

    @Override
    protected int runCommand(ApiClient client, Output output) {
      TransactionView transaction =
          client.fetchDocument(ApiClient.formatPath(PATH, transactionalId), TransactionView.class);
      Table summary =
          new Table()
              .addRow("Transactional id", transaction.id())
              .addRow("State", transaction.state())
              .addRow("Producer id", transaction.producerId())
              .addRow("Producer epoch", transaction.producerEpoch())
              .addRow("Age", formatAge(transaction))
              .addRow("Timeout", transaction.timeoutMs() + "ms")
              .addRow("Groups", transaction.groups());
      Table partitions = new Table("STREAM", "SHARDS");
      transaction.partitions().forEach((stream, indexes) -> partitions.addRow(stream, indexes));
      output.printResult(transaction, () -> output.printSections(summary, partitions));
      return ExitCodes.OK;
    }
  }

  @Command(name = "abort", description = "Aborts an ongoing transaction, and fences its producer.")
  static final class AbortTransaction extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "The transactional id.")
    private String transactionalId = "";

    @Mixin private Confirmation confirmation = new Confirmation();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      confirmation.confirmAction("Discard the records of the transaction of " + transactionalId);
      output.printResult(
          client.sendRequest(
              "POST", ApiClient.formatPath(PATH + "/abort", transactionalId), null, JsonNode.class),
          "Aborted the transaction of " + transactionalId + ".");
      return ExitCodes.OK;
    }
  }
}
