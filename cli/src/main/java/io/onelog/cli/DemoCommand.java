package io.onelog.cli;

import io.onelog.bench.Benchmark;
import io.onelog.bench.DeploymentOptions;
import io.onelog.bench.WorkloadOptions;
import io.onelog.bench.audit.AuditResult;
import io.onelog.bench.audit.Finding;
import io.onelog.bench.report.Report;
import io.onelog.bench.report.SummaryFormatter;
import io.onelog.bench.workload.Workload;
import io.onelog.bench.workload.WorkloadKind;
import io.onelog.server.api.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code onelog demo}. */
@Command(
    name = "demo",
    description =
        "Runs a small fleet on a temporary three-node cluster, kills a shard leader, and audits every message.")
final class DemoCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final int SHARD_COUNT = 12;
  private static final int DEVICE_COUNT = 900;
  private static final int READINGS_PER_SECOND = 5000;
  private static final int COMMANDS_PER_SECOND = 200;
  private static final int WARMUP_SECONDS = 3;
  private static final int DURATION_SECONDS = 12;
  private static final Duration KILL_DELAY =
      Duration.ofSeconds(WARMUP_SECONDS + DURATION_SECONDS / 2);

  @Option(
      names = "--port-offset",
      paramLabel = "N",
      description = "Added to every port. Default: ${DEFAULT-VALUE}.")
  private int portOffset = 20_000;

  /** The ahead-of-time cache of gateway-only nodes is recorded from one. */
  @Option(names = "--with-gateway", hidden = true)
  private boolean hasGateway;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("onelog-demo");
    LocalLayout layout =
        new LocalLayout(
            directory, NODE_COUNT, hasGateway ? 1 : 0, 0, SHARD_COUNT, portOffset, false, null);
    System.out.printf("Starting %d nodes in %s%n", NODE_COUNT, directory);
    Report report;
    try (LocalCluster cluster = LocalCluster.start(layout)) {
      Workload workload =
          new WorkloadOptions()
              .setDeviceCount(DEVICE_COUNT)
              .setRate(READINGS_PER_SECOND)
              .setCommandRate(COMMANDS_PER_SECOND)
              .setWarmupSeconds(WARMUP_SECONDS)
              .setDurationSeconds(DURATION_SECONDS)
              .createWorkload(WorkloadKind.DENSE);
      int leaderId = findShardLeader(cluster.fetchStatus(layout.listNodes().getFirst()));
      report =
          Benchmark.run(
              workload,
              new DeploymentOptions().setClusterFile(layout.getClusterFile()),
              System.out::println,
              () ->
                  CompletableFuture.delayedExecutor(KILL_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                      .execute(() -> killNode(cluster, leaderId)));
    }
    System.out.print(SummaryFormatter.formatAudit(report));
    boolean isClean = report.audit().isClean();
    if (isClean) {
      deleteDirectory(directory);
    } else {
      System.out.println("The nodes' logs and data are in " + directory);
    }
    System.out.printf("%n%s%n", formatVerdict(report.audit()));
    return isClean ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  /** The latency gates are no part of the verdict, because the kill is meant to delay messages. */
  static String formatVerdict(AuditResult audit) {
    if (!audit.isClean()) {
      return "A promise was BROKEN: the audit found "
          + audit.findings().stream().map(Finding::fault).distinct().toList();
    }
    return String.format(
        Locale.ROOT,
        "The promises held through the kill: %,d readings and %,d commands were acknowledged, and"
            + " none was lost, reordered or, at QoS 2, duplicated.",
        audit.readings().acknowledgedCount(),
        audit.commands().acknowledgedCount());
  }

  private static int findShardLeader(ClusterStatus status) {
    return status.streams().stream()
        .filter(stream -> stream.name().equals("readings"))
        .findFirst()
        .orElseThrow()
        .shards()
        .getFirst()
        .leader();
  }

  private static void killNode(LocalCluster cluster, int nodeId) {
    System.out.printf(">>> kill -9 node %d, the leader of shard 0 of readings%n", nodeId);
    cluster.getProcess(nodeId).destroyForcibly();
  }

  private static void deleteDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
