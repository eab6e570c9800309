package io.onelog.bench;

import static io.onelog.core.Ranges.checkRange;

import io.onelog.bench.control.Worker;
import io.onelog.bench.control.WorkerRole;
import io.onelog.bench.workload.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code onelog bench worker}, and the main class of local worker processes. */
@Command(
    name = "worker",
    description = "Takes part in one run of a coordinator that was started with --workers.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class WorkerCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec spec;

  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The coordinator's --listen address.")
  private String coordinatorAddress = "";

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "One of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private WorkerRole role = WorkerRole.DEVICES;

  @Option(
      names = "--mqtt",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "The MQTT listeners for this worker's devices. Default: the coordinator's --mqtt.")
  private List<String> mqttAddresses = List.of();

  @Option(
      names = "--kafka",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The bootstrap servers for this worker. Default: the coordinator's --kafka.")
  private List<String> kafkaAddresses = List.of();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the coordinator. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 600;

  @Option(names = "--log-progress", description = "Print the set-up and each second as JSON lines.")
  private boolean logsProgress;

  @Mixin private final MonitorOptions monitorOptions = new MonitorOptions();

  public static void main(String[] args) {
    System.exit(new CommandLine(new WorkerCommand()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException {
    try {
      checkRange("--timeout", timeoutSeconds, 1, DeploymentOptions.MAX_TIMEOUT_SECONDS);
      Worker.run(
          Addresses.resolve(coordinatorAddress),
          role,
          monitorOptions.createMonitor(List.of()),
          plan -> plan.withAddresses(mqttAddresses, kafkaAddresses),
          Duration.ofSeconds(timeoutSeconds),
          new WorkerLog(spec.commandLine().getOut(), logsProgress));
      return BenchCommand.EXIT_OK;
    } catch (IllegalArgumentException e) {
      spec.commandLine().getErr().println("onelog bench worker: " + e.getMessage());
      return BenchCommand.EXIT_INVALID_OPTION;
    } catch (IOException e) {
      spec.commandLine()
          .getErr()
          .println("onelog bench worker: lost coordinator " + coordinatorAddress + ": " + e);
      return BenchCommand.EXIT_ABORTED;
    }
  }
}
