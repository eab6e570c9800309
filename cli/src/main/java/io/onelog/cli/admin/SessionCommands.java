package io.onelog.cli.admin;

import static io.onelog.cli.client.Quantities.formatDuration;
import static io.onelog.cli.client.Quantities.formatTime;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.Confirmation;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Table;
import io.onelog.server.api.RecordView;
import io.onelog.server.api.SessionView;
import io.onelog.session.Subscription;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code onelog device} that concern a client id's MQTT session. */
public final class SessionCommands {
  private static final String PATH = "/v1/sessions/%s";

  /** Captures the first 60 grapheme clusters of a longer payload. */
  private static final Pattern LONG_PAYLOAD = Pattern.compile("(?s)\\A(\\X{60}+).+");

  private SessionCommands() {}

  /** {@code onelog device show}. */
  @Command(
      name = "show",
      description = "Shows a device's connection, subscriptions and pending commands.")
  public static final class ShowSession extends ApiCommand {
    @Parameters(paramLabel = "CLIENT_ID", description = "The MQTT client id.")
    private String clientId = "";

    @Option(
        names = "--skip",
        paramLabel = "N",
        description = "Omits the N oldest pending commands.")
    private int skippedCount;

    @Override
    protected int runCommand(ApiClient client, Output output) {
      if (skippedCount < 0) {
        throw new CommandException(
            ExitCodes.USAGE, "--skip must not be negative, got " + skippedCount);
      }
      SessionView session =
          client.fetchDocument(
              ApiClient.formatPath(PATH + "?pending_start_index=%s", clientId, skippedCount),
              SessionView.class);
      Table subscriptions = new Table("SUBSCRIPTION", "QOS");
      for (Subscription subscription : session.subscriptions()) {
        subscriptions.addRow(subscription.filter(), subscription.qos());
      }
      Table backlog = new Table("MORE MAY WAIT IN", "SHARD", "FROM OFFSET");
      session.backlog().forEach(b -> backlog.addRow(b.stream(), b.shard(), b.offset()));
      output.printResult(
          session,
          () ->
              output.printSections(
                  createSummary(session, skippedCount),
                  subscriptions,
                  createPendingTable(session),
                  backlog));
      return ExitCodes.OK;
    }
  }

  /** {@code onelog device disconnect}. */
  @Command(
      name = "disconnect",
      description = "Closes a device's connection. Its will applies, and it may reconnect.")
  public static final class DisconnectSession extends ApiCommand {
    @Parameters(paramLabel = "CLIENT_ID", description = "The MQTT client id.")
    private String clientId = "";

    @Override
    protected int runCommand(ApiClient client, Output output) {
      String path = ApiClient.formatPath(PATH + "/disconnect", clientId);
      SessionView before = client.sendRequest("POST", path, null, SessionView.class);
      output.printResult(
          before,
          before.isConnected()
              ? "Disconnected " + clientId + "."
              : clientId + " was not connected.");
      return ExitCodes.OK;
    }
  }

  /** {@code onelog device delete-session}. */
  @Command(
      name = "delete-session",
      description = "Disconnects a device, and discards its subscriptions and pending commands.")
  public static final class DeleteSession extends ApiCommand {
    @Parameters(paramLabel = "CLIENT_ID", description = "The MQTT client id.")
    private String clientId = "";

    @Mixin private Confirmation confirmation = new Confirmation();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      confirmation.confirmAction("Delete the session of " + clientId + " and its pending commands");
      SessionView before =
          client.sendRequest(
              "DELETE", ApiClient.formatPath(PATH, clientId), null, SessionView.class);
      output.printResult(
          before,
          "Deleted the session of %s. Pending messages discarded: %d."
              .formatted(clientId, before.pendingCount()));
      return ExitCodes.OK;
    }
  }

  private static Table createSummary(SessionView session, int skippedCount) {
    String gateway =
        session.gatewayNode() == null
            ? "yes, but its gateway is out of contact"
            : "yes, to node " + session.gatewayNode();
    int listedCount = session.pending().size();
    return new Table()
        .addRow("Client id", session.clientId())
        .addRow("Connected", session.isConnected() ? gateway : "no")
        .addRow("Principal", session.principal())
        .addRow("Stored credential", session.credential())
        .addRow("Last connect", formatTime(session.connectedAtMs()))
        .addRow("Disconnected at", formatTime(session.disconnectedAtMs()))
        .addRow("Session expiry", formatDuration(session.expirySeconds() * 1000))
        .addRow("Will topic", session.willTopic())
        .addRow("Session shard", session.sessionShard())
        .addRow(
            "Pending messages",
            session.pendingCount()
                + (listedCount < session.pendingCount()
                    ? " (%d are listed after the oldest %d; see --skip)"
                        .formatted(listedCount, skippedCount)
                    : ""))
        .addRow("Dropped as expired", session.expiredCount());
  }

  private static Table createPendingTable(SessionView session) {
    Table table = new Table("PENDING", "QOS", "RECORD", "TIME", "TOPIC", "PAYLOAD");
    for (SessionView.PendingMessage message : session.pending()) {
      RecordView record = message.record();
      String payload = record == null ? "" : TailCommand.formatBytes(record.value());
      table.addRow(
          message.state(),
          message.qos(),
          "%s/%d@%d".formatted(message.stream(), message.shard(), message.offset()),
          record == null ? null : formatTime(record.timestampMs()),
          record == null ? null : record.topic(),
          LONG_PAYLOAD.matcher(payload).replaceFirst("$1..."));
    }
    return table;
  }
}
