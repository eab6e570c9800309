package io.onelog.cli.admin;

import static io.onelog.cli.client.Quantities.formatTime;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Quantities;
import io.onelog.server.api.SessionListRoutes;
import io.onelog.server.api.SessionListRoutes.Page;
import io.onelog.server.api.SessionListRoutes.Row;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code onelog device list}. */
@Command(name = "list", description = "Lists the devices that have a session, by client id.")
public final class DeviceListCommand extends ApiCommand {
  /** The widths are fixed, because rows are printed as their pages arrive. */
  private static final String ROW_FORMAT = "%-11s  %-24s  %-7s  %s";

  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only ids that start with TEXT.")
  private String prefix = "";

  @Option(names = "--online", description = "Only connected devices.")
  private boolean isOnline;

  @Option(names = "--offline", description = "Only disconnected devices that still have a session.")
  private boolean isOffline;

  @Option(
      names = "--offline-since",
      paramLabel = "TIME",
      converter = Quantities.TimeConverter.class,
      description =
          "Only devices without a connection since this time or earlier: 2027-01-09T14:00Z, or 2h"
              + " for two hours ago.")
  private @Nullable Long offlineSinceMillis;

  @Option(names = "--pending", description = "Only devices with pending commands.")
  private boolean hasPending;

  @Option(names = "--after", paramLabel = "CLIENT_ID", description = "Starts after this id.")
  private String startAfter = "";

  @Option(names = "--count", paramLabel = "N", description = "Exits after N devices.")
  private long maxCount = Long.MAX_VALUE;

  @Override
  protected int runCommand(ApiClient client, Output output) {
    if (isOnline && (isOffline || offlineSinceMillis != null)) {
      throw new CommandException(
          ExitCodes.USAGE, "--online excludes --offline and --offline-since");
    }
    if (maxCount < 1) {
      throw new CommandException(ExitCodes.USAGE, "--count must be positive, got " + maxCount);
    }
    long rowCount = 0;
    String after = startAfter;
    while (after != null && rowCount < maxCount && !output.isClosed()) {
      Page page = client.fetchDocument(formatPath(after, maxCount - rowCount), Page.class);
      for (Row row : page.sessions()) {
        boolean isFirst = rowCount++ == 0;
        output.printResult(row, () -> printRow(output, row, isFirst));
      }
      after = page.nextAfter();
    }
    if (rowCount == 0) {
      output.printDiagnostic("No device matches.");
    }
    if (isOffline || offlineSinceMillis != null) {
      output.printDiagnostic(
          "Devices without a session are not listed: a clean session ends with its connection, and"
              + " any other at its expiry. The stream onelog.presence has their events.");
    }
    return ExitCodes.OK;
  }

  private String formatPath(String after, long remainingCount) {
    return ApiClient.formatPath(
            "/v1/sessions?prefix=%s&after=%s&limit=%s",
            prefix, after, Math.min(remainingCount, SessionListRoutes.MAX_LIMIT))
        + (isOnline || isOffline ? "&is_connected=" + isOnline : "")
        + (offlineSinceMillis == null ? "" : "&offline_since_ms=" + Math.max(0, offlineSinceMillis))
        + (hasPending ? "&has_pending=true" : "");
  }

  private static String formatState(Row row) {
    if (!row.isConnected()) {
      return "offline";
    }
    Boolean isGatewayInContact = row.isGatewayInContact();
    if (isGatewayInContact == null) {
      return "unconfirmed";
    }
    return isGatewayInContact ? "online" : "unreachable";
  }

  private static void printRow(Output output, Row row, boolean isFirst) {
    if (isFirst) {
      output.printLine(ROW_FORMAT.formatted("STATE", "SINCE", "PENDING", "CLIENT ID"));
    }
    output.printLine(
        ROW_FORMAT.formatted(
            formatState(row),
            formatTime(row.isConnected() ? (Long) row.connectedAtMs() : row.disconnectedAtMs()),
            row.pendingCount() + (row.hasBacklog() ? "+" : ""),
            row.clientId()));
  }
}
