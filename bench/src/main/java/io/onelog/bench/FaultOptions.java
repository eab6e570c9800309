package io.onelog.bench;

import static io.onelog.core.Ranges.checkMinimum;

import io.onelog.bench.cluster.Checkout;
import io.onelog.bench.fault.FaultPlan;
import io.onelog.bench.fault.FaultSequence;
import io.onelog.bench.fault.RollingUpgrade;
import io.onelog.bench.fault.SingleFault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The faults of {@code onelog bench local}. At most one kind of them may be given. */
final class FaultOptions {
  @Option(
      names = "--dead-node",
      paramLabel = "NODE",
      description =
          "Kill this node before any client connects, and give clients only the others' addresses.")
  @Nullable Integer deadNodeId;

  @Option(
      names = "--kill-nodes",
      description =
          "During the measurement, kill -9 and restart each node in turn, and then all nodes at once.")
  private boolean killsNodes;

  @Option(
      names = "--sequence",
      paramLabel = "STEP,...",
      description =
          "During the measurement, inject these faults one after another: kill:NODE,"
              + " pause:NODE:SECONDS, or clock:NODE:SIGNED_SECONDS, which sets that node's clock offset"
              + " (needs libfaketime). The value all has each kind, and needs a --duration of 180 s.")
  private @Nullable String sequence;

  @Option(
      names = "--kill-interval",
      paramLabel = "SECONDS",
      description = "Time from one restart or step to the next. Default: ${DEFAULT-VALUE}.")
  private int intervalSeconds = 8;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description =
          "Inject one fault, then report the longest stalls and the needless elections: kill,"
              + " freeze, stop (SIGTERM), restart, partition, silent-site, freeze-site, slow-cpu, packet-loss, packet-delay,"
              + " cut-link, kill-two or none.")
  private SingleFault.@Nullable Kind kind;

  @Option(
      names = "--fault-target",
      paramLabel = "TARGET",
      description =
          "follower (leads nothing), leader (leads shards; the default), controller (also leads"
              + " the controller) or all (every node for restart, every storage node for freeze).")
  private SingleFault.Target target = SingleFault.Target.LEADER;

  @Option(
      names = "--fault-delay",
      paramLabel = "SECONDS",
      description =
          "Time from the end of the first measured second to the fault. Default: ${DEFAULT-VALUE}.")
  private int delaySeconds = 3;

  @Option(
      names = "--fault-duration",
      paramLabel = "SECONDS",
      description =
          "Time until the fault ends, a killed node starts, or the second node is killed. Default: ${DEFAULT-VALUE}.")
  private int durationSeconds = 5;

  @Option(
      names = "--upgrade-to",
      paramLabel = "DIRECTORY",
      description =
          "During the measurement, restart each node on the build in this checkout or unpacked release,"
              + " and then on the original one again. Needs a --duration of about 60 s for each restart.")
  @Nullable Path upgradeDirectory;

  boolean affectsNetwork() {
    return kind != null && kind.affectsNetwork();
  }

  /** Throws {@link IllegalArgumentException} if the options are invalid or exclude each other. */
  FaultPlan createPlan(boolean usesPeer) {
    checkMinimum("--kill-interval", intervalSeconds, 0);
    checkMinimum("--fault-delay", delaySeconds, 0);
    checkMinimum("--fault-duration", durationSeconds, 0);
    if (Collections.frequency(
            List.of(
                usesPeer,
                deadNodeId != null,
                killsNodes,
                sequence != null,
                kind != null,
                upgradeDirectory != null),
            true)
        > 1) {
      throw new IllegalArgumentException(
          "--peer, --dead-node, --kill-nodes, --sequence, --fault and --upgrade-to cannot be combined");
    }
    if (kind != null) {
      return new SingleFault(
          kind, target, Duration.ofSeconds(delaySeconds), Duration.ofSeconds(durationSeconds));
    }
    Duration interval = Duration.ofSeconds(intervalSeconds);
    if (upgradeDirectory != null) {
      return new RollingUpgrade(new Checkout(upgradeDirectory), interval);
    }
    if (sequence != null) {
      return FaultSequence.parse(sequence, interval);
    }
    return killsNodes ? FaultSequence.createKillsOfAllNodes(interval) : FaultPlan.NONE;
  }
}
