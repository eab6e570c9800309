package io.onelog.bench;

import static io.onelog.core.Ranges.checkMinimum;

import io.onelog.bench.cluster.Checkout;
import io.onelog.bench.cluster.ClusterSpec;
import io.onelog.bench.cluster.CpuAffinity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The temporary cluster of {@code onelog bench local}. */
final class ClusterOptions {
  @Option(
      names = "--checkout",
      paramLabel = "DIRECTORY",
      description =
          "Run the brokers of this checkout or unpacked release. The generator stays the same.")
  private @Nullable Path checkoutDirectory;

  @Option(
      names = "--peer",
      paramLabel = "NAME",
      description =
          "Measure kafka, kafka-fsync, hivemq-kafka, bare-epoll or bare-uring instead of Onelog."
              + " The bare servers get no groups and no commands.")
  @Nullable String peer;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Passed to scripts/peer.")
  private List<String> peerSettings = new ArrayList<>();

  @Option(
      names = "--env",
      paramLabel = "NAME=VALUE",
      description =
          "An environment variable of the brokers alone, such as ONELOG_TUNING_... Repeatable.")
  private Map<String, String> environment = new HashMap<>();

  @Option(
      names = "--broker-cpus",
      split = "/",
      paramLabel = "CPUS",
      description =
          "Confine node 0, 1, ... to these CPUs, as in 0-3/4-7/8,9. Further nodes are not confined.")
  private List<String> cpusByNode = new ArrayList<>();

  @Option(names = "--secure", description = "Use TLS and authentication everywhere.")
  private boolean isSecure;

  @Option(names = "--nodes", paramLabel = "N", description = "Passed to onelog local.")
  private @Nullable Integer nodeCount;

  @Option(names = "--gateways", paramLabel = "N", description = "Passed to onelog local.")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--devices-on-gateways",
      description = "Devices connect only to the nodes of --gateways.")
  boolean usesOnlyGateways;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Assign the nodes in turn to this many sites. Kafka clients are in the first.")
  int siteCount;

  @Option(
      names = "--site-round-trip",
      paramLabel = "MS",
      description = "The round trip between sites. Default: ${DEFAULT-VALUE}.")
  private int siteRoundTripMs = 10;

  @Option(names = "--shards", paramLabel = "N", description = "Passed to onelog local.")
  private @Nullable Integer shardCount;

  @Option(names = "--port-offset", paramLabel = "N", description = "Passed to onelog local.")
  private @Nullable Integer portOffset;

  /** Returns the round trip between two sites, which is zero without sites. */
  Duration getSiteRoundTrip() {
    return Duration.ofMillis(siteCount > 1 ? siteRoundTripMs : 0);
  }

  ClusterSpec createSpec(boolean usesGroupIds) throws InterruptedException {
    checkMinimum("--sites", siteCount, 0);
    checkMinimum("--site-round-trip", siteRoundTripMs, 0);
    if (peer != null && siteCount > 0) {
      throw new IllegalArgumentException("--sites cannot be combined with --peer");
    }
    if (usesOnlyGateways && (gatewayCount == null || gatewayCount == 0)) {
      throw new IllegalArgumentException("--devices-on-gateways needs --gateways");
    }
    if (peer != null && !cpusByNode.isEmpty()) {
      throw new IllegalArgumentException("--broker-cpus cannot be combined with --peer");
    }
    for (String cpus : cpusByNode) {
      CpuAffinity.checkCpuList("--broker-cpus", cpus);
    }
    List<String> arguments = new ArrayList<>(isSecure ? List.of("--secure") : List.of());
    addArgument(arguments, "--nodes", nodeCount);
    addArgument(arguments, "--gateways", gatewayCount);
    addArgument(arguments, "--shards", shardCount);
    addArgument(arguments, "--port-offset", portOffset);
    peerSettings.forEach(setting -> addArgument(arguments, "--set", setting));
    Checkout checkout =
        checkoutDirectory == null ? Checkout.findCurrent() : new Checkout(checkoutDirectory);
    return new ClusterSpec(
        checkout, peer, arguments, new HashMap<>(environment), cpusByNode, siteCount, usesGroupIds);
  }

  private static void addArgument(List<String> arguments, String option, @Nullable Object value) {
    if (value != null) {
      arguments.add(option + "=" + value);
    }
  }
}
