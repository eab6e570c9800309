package io.onelog.bench;

import static io.onelog.core.Ranges.checkRange;

import io.onelog.bench.cluster.ClusterFile;
import io.onelog.bench.interference.InterferenceKind;
import io.onelog.bench.interference.InterferenceRunner;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The disruptive client that runs beside the workload. */
final class InterferenceOptions {
  private static final int MAX_SCALE = 100;

  @Option(
      names = "--interference",
      paramLabel = "NAME",
      description = "Run a disruptive client during the measurement: ${COMPLETION-CANDIDATES}.")
  private @Nullable InterferenceKind kind;

  @Option(
      names = "--interference-scale",
      paramLabel = "N",
      description = "Multiplies the size of the interference. Default: ${DEFAULT-VALUE}.")
  private int scale = 1;

  /** Returns the prepared interference, or null if none was requested. */
  @Nullable InterferenceRunner createRunner(Workload workload, DeploymentOptions deployment)
      throws IOException, InterruptedException {
    if (kind == null) {
      return null;
    }
    checkRange("--interference-scale", scale, 1, MAX_SCALE);
    RunPlan plan = deployment.createPlan(ThreadLocalRandom.current().nextInt(), workload);
    List<String> httpAddresses = deployment.readClusterFile().collectField(ClusterFile.Node::http);
    if (httpAddresses.isEmpty() || plan.credentials().caPem() != null) {
      throw new IllegalArgumentException(
          "--interference needs the --cluster file of a cluster without TLS");
    }
    return new InterferenceRunner(kind, scale, plan, httpAddresses);
  }
}
