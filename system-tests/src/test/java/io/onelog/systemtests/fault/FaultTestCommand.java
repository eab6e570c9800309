package io.onelog.systemtests.fault;

import io.onelog.core.HostPort;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterCredentials;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.MinioServer;
import io.onelog.systemtests.cluster.TieringTuning;
import io.onelog.systemtests.fault.check.Violations;
import io.onelog.systemtests.fault.history.Event.FaultStarted;
import io.onelog.systemtests.fault.injection.FaultInjector;
import io.onelog.systemtests.fault.injection.FaultKind;
import io.onelog.systemtests.fault.injection.Sandbox;
import io.onelog.systemtests.fault.load.ClientTimeouts;
import io.onelog.systemtests.fault.load.ClusterSecurity;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code scripts/fault-test}. */
@Command(
    name = "scripts/fault-test",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs stock clients under faults and checks their history against the promises.")
public final class FaultTestCommand implements Callable<Integer> {
  static final class ExistingCluster {
    @Option(names = "--kafka", required = true, description = "Bootstrap servers.")
    String bootstrapServers;

    @Option(
        names = "--mqtt",
        required = true,
        split = ",",
        description = "The gateways, in the order of their node ids from 0.")
    List<HostPort> gateways;

    @Option(
        names = "--faulty-nodes",
        required = true,
        split = ",",
        description = "The nodes whose devices may be disconnected by your faults.")
    Set<Integer> faultyNodeIds;

    @Option(
        names = "--seconds",
        required = true,
        description = "The duration of the load. Remove your faults before it ends.")
    int durationSeconds;

    @ArgGroup(exclusive = false)
    ExistingSecurity security;
  }

  static final class ExistingSecurity {
    @Option(names = "--ca-file", required = true, description = "The CA of a secured cluster.")
    Path caFile;

    @Option(names = "--admin-password-file", required = true, description = "For the user admin.")
    Path adminPasswordFile;

    @Option(names = "--http", required = true, split = ",", description = "The HTTP listeners.")
    List<HostPort> httpAddresses;

    ClusterSecurity createSecurity() throws IOException {
      String password = Files.readString(adminPasswordFile).strip();
      return new ClusterSecurity(
          new ClusterCredentials(caFile, null, "admin", password), httpAddresses);
    }
  }

  @Option(names = "--output-dir", description = "Receives the history and the nodes' logs.")
  private Path outputDirectory = Path.of("target", "fault-test");

  @Option(names = "--seed", description = "Determines the faults, though not their exact timing.")
  private long seed = 1;

  @Option(
      names = "--devices",
      description = "Each sends 40 readings and gets 10 commands a second.")
  private int deviceCount = 16;

  @Option(
      names = "--faults",
      description = "The number of faults for the local cluster. By default, one of each kind.")
  private Integer faultCount;

  @Option(names = "--secure", description = "Gives the local cluster TLS and authentication.")
  private boolean isSecure;

  @Option(
      names = "--sites",
      description =
          "Spreads the local cluster over three sites. Kafka clients use the first one's ports.")
  private boolean hasSites;

  @Option(
      names = "--object-store",
      description =
          "Gives the local cluster an S3 server, and keeps 3 s of each stream on the disks.")
  private boolean hasObjectStore;

  @Option(
      names = "--storage-nodes",
      description =
          "For the local cluster. KILL_TWO needs 3; KILL_DURING_MOVES and KILL_UNTIL_REPAIR need more.")
  private int storageNodeCount = LocalCluster.STORAGE_NODE_COUNT;

  @Option(
      names = "--kinds",
      split = ",",
      description = "Limits the faults to: ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> kinds;

  @Option(
      names = "--list-kinds",
      description = "Prints the kinds that a run would inject, one per line, and exits.")
  private boolean isListingKinds;

  @Option(
      names = "--timeouts",
      description = "Of the Java Kafka clients: SHORT (3 s), or their own DEFAULT.")
  private ClientTimeouts timeouts = ClientTimeouts.SHORT;

  @ArgGroup(
      exclusive = false,
      heading = "%nTo use an existing cluster with empty streams, and inject faults yourself:%n")
  private ExistingCluster existing;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultTestCommand())
            .registerConverter(HostPort.class, HostPort::parse)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (isListingKinds) {
      selectKinds().forEach(System.out::println);
      return 0;
    }
    Files.createDirectories(outputDirectory);
    Violations violations = existing == null ? testLocalCluster() : testExistingCluster();
    boolean isClean = violations.getViolatedRules().isEmpty();
    System.out.println(violations + (isClean ? "No violations" : "FAILED") + " with seed=" + seed);
    return isClean ? 0 : 1;
  }

  private Violations testExistingCluster() throws Exception {
    ClusterSecurity security =
        existing.security == null ? null : existing.security.createSecurity();
    return new FaultRun(
            existing.bootstrapServers, existing.gateways, security, timeouts, deviceCount, seed)
        .execute(
            (load, history) -> {
              history.record(new FaultStarted("EXTERNAL", existing.faultyNodeIds));
              Thread.sleep(Duration.ofSeconds(existing.durationSeconds));
              load.awaitProgress();
            },
            outputDirectory);
  }

  private List<FaultKind> selectKinds() {
    return kinds != null
        ? kinds
        : Stream.of(FaultKind.values())
            .filter(kind -> Sandbox.isAvailable() || !kind.needsSandbox())
            .filter(kind -> kind.isPossibleWith(storageNodeCount))
            .toList();
  }

  private Violations testLocalCluster() throws Exception {
    List<FaultKind> selected = selectKinds();
    boolean needsSandbox = selected.stream().anyMatch(FaultKind::needsSandbox);
    if (needsSandbox && !Sandbox.isAvailable()) {
      throw new IllegalArgumentException(
          "partitions and full disks need root, unshare, ip and nft");
    }
    if (!selected.stream().allMatch(kind -> kind.isPossibleWith(storageNodeCount))) {
      throw new IllegalArgumentException(
          "--kinds %s does not suit --storage-nodes %d".formatted(selected, storageNodeCount));
    }
    System.out.println("Fault kinds: " + selected);
    Map<String, String> environment = new HashMap<>(FaultRun.SMALL_FILES);
    if (selected.contains(FaultKind.KILL_UNTIL_REPAIR)) {
      environment.put("ONELOG_CLUSTER_REPAIR_DELAY", "5s");
    }
    if (!hasObjectStore) {
      return injectFaults(selected, environment);
    }
    try (MinioServer server = new MinioServer(outputDirectory.resolve("minio").toAbsolutePath())) {
      environment.putAll(server.getNodeEnvironment());
      Violations violations = injectFaults(selected, TieringTuning.addTo(environment));
      if (server.openStore().listKeys(ShardDirectory.STREAMS_PREFIX).isEmpty()) {
        throw new IllegalStateException("the cluster has uploaded nothing");
      }
      return violations;
    }
  }

  private Violations injectFaults(List<FaultKind> selected, Map<String, String> environment)
      throws Exception {
    LocalCluster cluster = new LocalCluster(1, environment);
    cluster.setStorageNodeCount(storageNodeCount);
    if (isSecure) {
      cluster.enableSecurity();
    }
    if (hasSites) {
      cluster.enableSites();
    }
    try {
      cluster.create(outputDirectory.resolve("cluster").toAbsolutePath());
      for (String stream : hasObjectStore ? List.of("readings", "commands") : List.<String>of()) {
        Program.run(
            "%s stream alter %s --local-retention-time=3s %s"
                .formatted(
                    System.getProperty("onelog.launcher"),
                    stream,
                    cluster.getNode(0).formatCliOptions()));
      }
      if (selected.stream().anyMatch(FaultKind::needsSandbox)) {
        Sandbox.adoptCluster(cluster);
      }
      if (selected.stream().anyMatch(FaultKind::needsDiskFaults)) {
        cluster.enableDiskFaults();
      }
      return FaultRun.createLocal(cluster, timeouts, deviceCount, seed)
          .execute(
              (load, history) ->
                  new FaultInjector(cluster, load, history, seed)
                      .injectFaults(selected, faultCount == null ? selected.size() : faultCount),
              outputDirectory);
    } finally {
      cluster.destroy();
    }
  }
}
