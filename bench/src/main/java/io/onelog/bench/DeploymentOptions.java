package io.onelog.bench;

import static io.onelog.core.Ranges.checkRange;

import io.onelog.bench.cluster.ClusterFile;
import io.onelog.bench.cluster.MetricScraper;
import io.onelog.bench.cluster.PasswordImport;
import io.onelog.bench.control.Deployment;
import io.onelog.bench.workload.Addresses;
import io.onelog.bench.workload.Credentials;
import io.onelog.bench.workload.KafkaClientSettings;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where the broker and the workers are. Each setter corresponds to a command-line option. */
public final class DeploymentOptions {
  private static final int MAX_REMOTE_WORKERS = 1_000;
  static final int MAX_TIMEOUT_SECONDS = 86_400;
  private static final String NO_SITE = "none";

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster.json of onelog local: addresses and pid files.")
  private @Nullable Path clusterFile;

  @Option(
      names = "--mqtt",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "MQTT listeners; replaces those of --cluster.")
  private List<String> mqttAddresses = new ArrayList<>();

  @Option(
      names = "--kafka",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Kafka bootstrap servers; replaces those of --cluster.")
  private List<String> kafkaAddresses = new ArrayList<>();

  @Option(
      names = "--kafka-site",
      paramLabel = "SITE",
      description =
          "Use the Kafka ports of this site in --cluster, or none for the ordinary ones. Default: the first site, if the cluster has site ports.")
  private @Nullable String kafkaSite;

  @Option(names = "--kafka-rack", paramLabel = "RACK", description = "The consumers' client.rack.")
  private String kafkaRack = "";

  @Option(
      names = "--kafka-defaults",
      description =
          "Keep the Kafka clients' default timeouts, under which they wait 30 s for a frozen node.")
  private boolean usesKafkaDefaults;

  @Option(
      names = "--metrics",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "HTTP listeners whose metrics the report summarizes; replaces those of --cluster.")
  private List<String> metricsAddresses = new ArrayList<>();

  @Option(
      names = "--workers",
      paramLabel = "N",
      description =
          "Wait for N workers started with onelog bench worker. Default: ${DEFAULT-VALUE}.")
  private int remoteWorkerCount;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where those workers connect. Default: ${DEFAULT-VALUE}.")
  private String listenAddress = "127.0.0.1:7600";

  @Option(
      names = "--devices-per-worker",
      paramLabel = "N",
      description = "Most connections in one worker process. Default: ${DEFAULT-VALUE}.")
  private int devicesPerWorker = 18_000;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "Longest time without progress during set-up and drain. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Mixin private final CredentialOptions credentialOptions = new CredentialOptions();
  @Mixin private final MonitorOptions monitorOptions = new MonitorOptions();

  private ClusterFile startedCluster = ClusterFile.EMPTY;

  /** Sets the cluster that is used in the absence of {@code --cluster}. */
  DeploymentOptions setStartedCluster(ClusterFile startedCluster) {
    this.startedCluster = startedCluster;
    return this;
  }

  public DeploymentOptions setClusterFile(Path clusterFile) {
    this.clusterFile = clusterFile;
    return this;
  }

  public DeploymentOptions setMqttAddresses(List<String> mqttAddresses) {
    this.mqttAddresses = new ArrayList<>(mqttAddresses);
    return this;
  }

  public DeploymentOptions setKafkaAddresses(List<String> kafkaAddresses) {
    this.kafkaAddresses = new ArrayList<>(kafkaAddresses);
    return this;
  }

  public DeploymentOptions setDeviceLogin(Credentials.DeviceLogin deviceLogin) {
    credentialOptions.setDeviceLogin(deviceLogin);
    return this;
  }

  public DeploymentOptions setTimeoutSeconds(int timeoutSeconds) {
    this.timeoutSeconds = timeoutSeconds;
    return this;
  }

  RunPlan createPlan(int runId, Workload workload) throws IOException {
    ClusterFile cluster = readClusterFile();
    List<String> mqtt =
        mqttAddresses.isEmpty() ? cluster.collectField(ClusterFile.Node::mqtt) : mqttAddresses;
    List<String> kafka = kafkaAddresses.isEmpty() ? listKafkaAddresses(cluster) : kafkaAddresses;
    if (workload.hasDevices()) {
      checkAddresses("--mqtt", mqtt);
    }
    if (!workload.hasDevices() || workload.hasReaders() || workload.commandRate() > 0) {
      checkAddresses("--kafka", kafka);
    }
    return new RunPlan(
        runId,
        workload,
        List.copyOf(mqtt),
        List.copyOf(kafka),
        credentialOptions.createCredentials(cluster),
        new KafkaClientSettings(kafkaRack, usesKafkaDefaults));
  }

  private List<String> listKafkaAddresses(ClusterFile cluster) {
    List<String> sites =
        cluster.nodes().stream()
            .flatMap(node -> node.kafkaSites().keySet().stream())
            .distinct()
            .sorted()
            .toList();
    if (NO_SITE.equals(kafkaSite) || (kafkaSite == null && sites.isEmpty())) {
      return cluster.collectField(ClusterFile.Node::kafka);
    }
    String site = kafkaSite == null ? sites.getFirst() : kafkaSite;
    if (!sites.contains(site)) {
      throw new IllegalArgumentException(
          "--kafka-site=" + site + " is not among the cluster's sites " + sites);
    }
    return cluster.collectField(node -> node.kafkaSites().get(site));
  }

  /** Registers the devices of {@code plan} with the broker, if they log in with passwords. */
  void importPasswords(RunPlan plan, Consumer<String> progress)
      throws IOException, InterruptedException {
    if (plan.workload().hasDevices()
        && plan.credentials().deviceLogin() == Credentials.DeviceLogin.PASSWORD) {
      PasswordImport.importPasswords(
          plan,
          credentialOptions.getHttpAddress(readClusterFile()),
          Duration.ofSeconds(timeoutSeconds),
          progress);
    }
  }

  MetricScraper createScraper(Workload workload, Consumer<String> progress) throws IOException {
    metricsAddresses.forEach(Addresses::resolve);
    return new MetricScraper(
        workload,
        createCredentials(),
        metricsAddresses.isEmpty()
            ? readClusterFile().collectField(ClusterFile.Node::http)
            : metricsAddresses,
        progress);
  }

  Credentials createCredentials() throws IOException {
    return credentialOptions.createCredentials(readClusterFile());
  }

  Deployment createDeployment() throws IOException {
    checkRange("--workers", remoteWorkerCount, 0, MAX_REMOTE_WORKERS);
    checkRange("--devices-per-worker", devicesPerWorker, 1, Integer.MAX_VALUE);
    checkRange("--timeout", timeoutSeconds, 1, MAX_TIMEOUT_SECONDS);
    return new Deployment(
        remoteWorkerCount,
        Addresses.resolve(listenAddress),
        devicesPerWorker,
        monitorOptions.createMonitor(readClusterFile().collectField(ClusterFile.Node::pidFile)),
        Duration.ofSeconds(timeoutSeconds));
  }

  ClusterFile readClusterFile() throws IOException {
    return clusterFile == null ? startedCluster : ClusterFile.read(clusterFile);
  }

  private static void checkAddresses(String option, List<String> addresses) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("this workload needs --cluster or " + option);
    }
    addresses.forEach(Addresses::resolve);
  }
}
