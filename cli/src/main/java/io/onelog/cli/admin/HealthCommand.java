package io.onelog.cli.admin;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Quantities;
import io.onelog.cli.client.Table;
import io.onelog.server.api.Health;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code onelog health}. */
@Command(
    name = "health",
    description =
        "Checks the whole cluster. Exits with 0 if it is healthy, 1 if it is degraded, and 3 if it"
            + " is unavailable.")
public final class HealthCommand extends ApiCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = Quantities.MillisConverter.class,
      description = "Waits up to this long, such as 5m, for the cluster to become healthy.")
  private long waitMillis;

  @Override
  protected int runCommand(ApiClient client, Output output) throws InterruptedException {
    Health health = awaitHealth(client);
    Table problems = new Table();
    health.problems().forEach(p -> problems.addRow(p.severity(), p.message()));
    health.warnings().forEach(warning -> problems.addRow("warning", warning.message()));
    output.printResult(
        health,
        () -> {
          output.printLine(
              "Cluster %s is %s."
                  .formatted(health.clusterId(), health.status().name().toLowerCase(Locale.ROOT)));
          output.printTable(problems);
        });
    return switch (health.status()) {
      case HEALTHY -> ExitCodes.OK;
      case DEGRADED -> ExitCodes.FAILURE;
      case UNAVAILABLE -> ExitCodes.UNAVAILABLE;
    };
  }

  private Health awaitHealth(ApiClient client) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      boolean isLastAttempt =
          waitMillis >= 0 && (System.nanoTime() - startNanos) / 1_000_000 >= waitMillis;
      try {
        Health health = client.fetchDocument("/v1/health", Health.class);
        if (isLastAttempt || health.status() == Health.Status.HEALTHY) {
          return health;
        }
      } catch (CommandException e) {
        if (isLastAttempt || e.getExitCode() != ExitCodes.UNAVAILABLE) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
