package io.onelog.cli;

import io.onelog.metadata.ClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code onelog local}. */
@Command(
    name = "local",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Runs a cluster on loopback, one process per node, until interrupted. Node N listens on MQTT 1883+N, Kafka 9092+N, HTTP 8080+N and cluster port 7070+N, plus the offset.")
final class LocalCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
      description = "Holds data, configuration, logs and cluster.json. Existing data is reopened.")
  private Path dataDirectory = Path.of("");

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes with storage and a gateway.")
  private int nodeCount = ClusterSettings.DEFAULT.initialNodeCount();

  @Option(names = "--gateways", paramLabel = "N", description = "Additional gateway-only nodes.")
  private int gatewayCount;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Assigns the nodes in turn to the sites a, b, c and so on. 0 for none.")
  private int siteCount;

  @Option(names = "--shards", paramLabel = "N", description = "Shards of each initial stream.")
  private int shardCount = ClusterSettings.DEFAULT.shardCount();

  @Option(names = "--port-offset", paramLabel = "N", description = "Added to every port.")
  private int portOffset;

  @Option(
      names = "--secure",
      description =
          "Uses TLS and authentication on every port, with a CA and an admin password generated in DIR.")
  private boolean isSecure;

  @Option(
      names = "--object-store",
      paramLabel = "URL",
      showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
      description = "Keeps history in s3://bucket/prefix or file:///directory.")
  private @Nullable String objectStoreUrl;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalLayout layout =
        new LocalLayout(
            dataDirectory,
            nodeCount,
            gatewayCount,
            siteCount,
            shardCount,
            portOffset,
            isSecure,
            objectStoreUrl);
    try (LocalCluster cluster = LocalCluster.start(layout)) {
      for (LocalLayout.Node node : cluster.listNodes()) {
        System.out.printf(
            "node %d  mqtt %s  kafka %s  http %s%s%n",
            node.id(),
            node.mqtt(),
            Objects.requireNonNullElse(node.kafka(), "-"),
            node.http(),
            node.site() == null ? "" : "  site " + node.site());
        var _ =
            cluster
                .getProcess(node.id())
                .onExit()
                .thenAccept(
                    process ->
                        System.out.printf(
                            "node %d exited with code %d; to restart it: onelog server --config %s%n",
                            node.id(), process.exitValue(), quoteForShell(node.config())));
      }
      for (String site : cluster.listNodes().getFirst().kafkaSites().keySet()) {
        System.out.printf(
            "Kafka clients in site %s: %s%n",
            site,
            cluster.listNodes().stream()
                .map(node -> node.kafkaSites().get(site))
                .filter(Objects::nonNull)
                .collect(Collectors.joining(",")));
      }
      LocalSecurity security = layout.getSecurity();
      if (security != null) {
        System.out.printf(
            "For the other commands:%n  %s%n",
            formatExportCommand(cluster.listNodes().getFirst().http(), security));
      }
      System.out.println("Ready: " + layout.getClusterFile() + ". Press Ctrl-C to stop.");
      Thread.currentThread().join();
    }
    return 0;
  }

  /** Returns the shell command that makes other commands call {@code server} as the admin. */
  static String formatExportCommand(String server, LocalSecurity security) {
    return "export ONELOG_CLI_SERVER=%s ONELOG_CLI_CA_FILE=%s ONELOG_CLI_USER=%s ONELOG_CLI_PASSWORD_FILE=%s"
        .formatted(
            server,
            quoteForShell(security.caFile()),
            security.adminUser(),
            quoteForShell(security.adminPasswordFile()));
  }

  private static String quoteForShell(String path) {
    return path.matches("[\\w./-]+") ? path : "'" + path.replace("'", "'\\''") + "'";
  }
}
