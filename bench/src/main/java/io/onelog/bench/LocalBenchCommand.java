package io.onelog.bench;

import static io.onelog.core.Ranges.checkMinimum;
import static io.onelog.core.Ranges.checkRange;

import io.onelog.bench.audit.AuditResult;
import io.onelog.bench.cluster.ApiClient;
import io.onelog.bench.cluster.BrokerProcesses;
import io.onelog.bench.cluster.ClusterFile;
import io.onelog.bench.cluster.ClusterSpec;
import io.onelog.bench.cluster.CpuAffinity;
import io.onelog.bench.cluster.ProcessScope;
import io.onelog.bench.fault.EmulatedNetwork;
import io.onelog.bench.fault.FaultContext;
import io.onelog.bench.fault.FaultPlan;
import io.onelog.bench.fault.LoadPeriod;
import io.onelog.bench.fault.NetworkNamespace;
import io.onelog.bench.workload.PayloadFormat;
import io.onelog.bench.workload.Workload;
import io.onelog.bench.workload.WorkloadKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code onelog bench local}, which {@code scripts/benchmark} runs. */
@Command(
    name = "local",
    description = "Runs a workload against a new cluster in a temporary directory under TMPDIR.")
final class LocalBenchCommand extends AbstractBenchCommand {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = "One of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private WorkloadKind kind = WorkloadKind.DENSE;

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--generator-cpus",
      paramLabel = "CPUS",
      description = "Confine the load generator to these CPUs, as in 12-31.")
  private @Nullable String generatorCpus;

  @Option(
      names = "--preload",
      paramLabel = "SECONDS",
      description = "First write 200 MB/s of readings for this long, for --scanners.")
  private int preloadSeconds;

  @Option(
      names = "--keep",
      description = "Keep the temporary directory, with the data and the nodes' logs.")
  private boolean keepsDirectory;

  @Mixin private final FaultOptions faultOptions = new FaultOptions();
  @Mixin private final RunOptions runOptions = new RunOptions();

  @Override
  boolean needsNetworkNamespace() {
    return clusterOptions.getSiteRoundTrip().isPositive() || faultOptions.affectsNetwork();
  }

  @Override
  boolean execute(PrintWriter output) throws IOException, InterruptedException {
    if (clusterOptions.peer != null && clusterOptions.peer.startsWith("bare-")) {
      runOptions.workloadOptions.setGroupCount(0).setCommandRate(0);
    }
    if (faultOptions.upgradeDirectory != null) {
      runOptions.workloadOptions.setTimesByConnection();
    }
    if (clusterOptions.siteCount > 1) {
      runOptions.workloadOptions.setSpansSites();
    }
    runOptions.workloadOptions.setKeepsSessions();
    Workload workload = runOptions.workloadOptions.createWorkload(kind);
    checkMinimum("--preload", preloadSeconds, 0);
    if (generatorCpus != null) {
      CpuAffinity.checkCpuList("--generator-cpus", generatorCpus);
    }
    FaultPlan faults = faultOptions.createPlan(clusterOptions.peer != null);
    ClusterSpec clusterSpec = clusterOptions.createSpec(needsNetworkNamespace());
    if (needsNetworkNamespace()) {
      NetworkNamespace.enableLoopback();
      EmulatedNetwork.markConnections();
    }
    faults.prepareHost(clusterSpec.environment());
    try (ProcessScope scope = new ProcessScope("onelog-benchmark.", keepsDirectory)) {
      output.println("Starting a cluster in " + scope.getDirectory());
      BrokerProcesses brokers = BrokerProcesses.start(scope, clusterSpec);
      runOptions.deploymentOptions.setStartedCluster(selectAddresses(brokers.getClusterFile()));
      try (ApiClient api =
              new ApiClient(runOptions.deploymentOptions.createCredentials(), REQUEST_TIMEOUT);
          EmulatedNetwork network =
              new EmulatedNetwork(brokers, clusterOptions.getSiteRoundTrip())) {
        if (needsNetworkNamespace()) {
          network.start();
        }
        FaultContext context = new FaultContext(brokers, api, network, output::println);
        prepareRun(context, workload.payloadFormat());
        faults.prepareCluster(context);
        RunOptions.Outcome outcome =
            runOptions.runWorkload(workload, output, () -> injectFaults(faults, context, workload));
        brokers.checkProcesses();
        faults.reportEffects(context, outcome.report());
        return outcome.passed();
      }
    }
  }

  private ClusterFile selectAddresses(ClusterFile cluster) {
    return clusterOptions.usesOnlyGateways ? cluster.withGatewayOnlyMqtt() : cluster;
  }

  private void prepareRun(FaultContext context, PayloadFormat payloadFormat)
      throws IOException, InterruptedException {
    ClusterFile cluster = context.brokers().getClusterFile();
    if (generatorCpus != null) {
      CpuAffinity.confineCurrentProcess(generatorCpus);
    }
    if (preloadSeconds > 0) {
      preloadReadings(cluster, payloadFormat, context.progress());
    }
    Integer deadNodeId = faultOptions.deadNodeId;
    if (deadNodeId != null) {
      checkRange("--dead-node", deadNodeId, 0, cluster.nodes().size() - 1);
      context.killNodeAndAwaitFailover(deadNodeId);
      runOptions.deploymentOptions.setStartedCluster(
          selectAddresses(cluster.withoutNode(deadNodeId)));
    }
  }

  private void preloadReadings(
      ClusterFile cluster, PayloadFormat payloadFormat, Consumer<String> progress)
      throws IOException, InterruptedException {
    Workload workload =
        new WorkloadOptions()
            .setRate(500_000)
            .setPayloadFormat(payloadFormat)
            .setGroupCount(0)
            .setWarmupSeconds(0)
            .setDurationSeconds(preloadSeconds)
            .createWorkload(WorkloadKind.STREAM);
    AuditResult audit =
        Benchmark.run(
                workload, new DeploymentOptions().setStartedCluster(cluster), _ -> {}, () -> {})
            .audit();
    if (!audit.isClean()) {
      throw new IOException("--preload=" + preloadSeconds + " failed: " + audit.findings());
    }
    progress.accept("Preloaded " + audit.readings().acknowledgedCount() + " readings");
  }

  private static void injectFaults(FaultPlan faults, FaultContext context, Workload workload) {
    try {
      faults.injectFaults(context, LoadPeriod.createAtStart(workload));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
