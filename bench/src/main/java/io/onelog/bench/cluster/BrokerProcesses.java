package io.onelog.bench.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** The processes of a temporary cluster. A node's id is its index in the {@link ClusterFile}. */
public final class BrokerProcesses {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ProcessScope scope;
  private final ClusterSpec spec;
  private Path nodeLauncher;
  private final String initialCpus;
  private final Set<Integer> stoppedNodeIds = new HashSet<>();
  private ClusterFile clusterFile = ClusterFile.EMPTY;

  /** Something to wait for. */
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private BrokerProcesses(ProcessScope scope, ClusterSpec spec) throws IOException {
    this.scope = scope;
    this.initialCpus = CpuAffinity.readCurrentCpus();
    this.spec = spec;
    nodeLauncher =
        NodeLauncher.isNeeded(spec)
            ? scope.getDirectory().resolve("node-launcher")
            : Path.of(spec.checkout().getLauncher());
  }

  /** Starts a cluster that lasts as long as {@code scope}, and waits until it is ready. */
  public static BrokerProcesses start(ProcessScope scope, ClusterSpec spec)
      throws IOException, InterruptedException {
    BrokerProcesses brokers = new BrokerProcesses(scope, spec);
    brokers.startCluster();
    return brokers;
  }

  /** Polls {@code condition}, and names it by {@code description} after a timeout. */
  public static void waitUntil(String description, Condition condition)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("waited " + TIMEOUT.toSeconds() + " s for " + description);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public ClusterFile getClusterFile() {
    return clusterFile;
  }

  public List<Integer> listNodeIds() {
    return IntStream.range(0, clusterFile.nodes().size()).boxed().toList();
  }

  public ClusterFile.Node getNode(int nodeId) {
    return clusterFile.nodes().get(nodeId);
  }

  public String getHttpAddress(int nodeId) {
    return requireNonNull(getNode(nodeId).http());
  }

  /** Returns the process of a node that must be running. */
  public ProcessHandle getProcess(int nodeId) throws IOException {
    return findProcess(nodeId)
        .orElseThrow(
            () ->
                new IOException("node " + nodeId + " exited by itself; --keep preserves its log"));
  }

  /** Returns the process of a node, unless it has exited. */
  private Optional<ProcessHandle> findProcess(int nodeId) {
    try {
      return scope.findProcess(
          Long.parseLong(Files.readString(requireNonNull(getNode(nodeId).pidFile())).strip()));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Throws if a node has exited that was not stopped through this object. */
  public void checkProcesses() throws IOException {
    for (int nodeId : listNodeIds()) {
      if (!stoppedNodeIds.contains(nodeId)) {
        getProcess(nodeId);
      }
    }
  }

  /** Sends SIGKILL to the nodes at once, and waits for their exit. */
  public void killNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    List<ProcessHandle> targets = new ArrayList<>();
    for (int nodeId : nodeIds) {
      targets.add(getProcess(nodeId));
    }
    stoppedNodeIds.addAll(nodeIds);
    ProcessScope.killProcesses(targets);
  }

  /** Sends SIGTERM, and does not wait. */
  public void stopNode(int nodeId) throws IOException {
    getProcess(nodeId).destroy();
    stoppedNodeIds.add(nodeId);
  }

  /** Sends SIGTERM, and waits for the exit. */
  public void stopNodeAndAwaitExit(int nodeId) throws IOException, InterruptedException {
    ProcessHandle process = getProcess(nodeId);
    stopNode(nodeId);
    waitUntil("node " + nodeId + " to stop", () -> !ProcessScope.isRunning(process));
  }

  /** Sends SIGSTOP to the nodes at once, and SIGCONT after {@code duration}. */
  public void pauseNodes(List<Integer> nodeIds, Duration duration)
      throws IOException, InterruptedException {
    StringJoiner pids = new StringJoiner(" ");
    for (int nodeId : nodeIds) {
      pids.add(Long.toString(getProcess(nodeId).pid()));
    }
    Programs.runCommand("sh", "-c", "kill -STOP " + pids);
    Thread.sleep(duration);
    Programs.runCommand("sh", "-c", "kill -CONT " + pids);
  }

  /** Alternates SIGSTOP and SIGCONT for {@code duration}, each followed by {@code interval}. */
  public void pauseNodeRepeatedly(int nodeId, Duration interval, Duration duration)
      throws IOException, InterruptedException {
    Programs.runCommand(
        "sh",
        "-c",
        "for i in $(seq $3); do kill -STOP $1; sleep $2; kill -CONT $1; sleep $2; done",
        "sh",
        Long.toString(getProcess(nodeId).pid()),
        Double.toString(interval.toMillis() / 1e3),
        Long.toString(duration.dividedBy(interval.multipliedBy(2))));
  }

  public Checkout getOriginalCheckout() {
    return spec.checkout();
  }

  /** Makes the nodes that start from now on run the build of {@code checkout}. */
  public void selectCheckout(Checkout checkout) throws IOException {
    if (NodeLauncher.isNeeded(spec)) {
      NodeLauncher.writeScript(nodeLauncher, checkout, spec);
    } else {
      nodeLauncher = Path.of(checkout.getLauncher());
    }
  }

  /** Starts nodes that have exited, and does not wait. */
  public void startNodes(List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      // The node must not inherit the CPUs to which the generator has since been confined.
      List<String> command = new ArrayList<>(List.of("taskset", "--cpu-list", initialCpus));
      if (hasAdjustableClock(nodeId)) {
        command.addAll(List.of(getClockScript(), getClockFile(nodeId).toString()));
      }
      command.addAll(
          List.of(
              nodeLauncher.toString(),
              "server",
              "--config",
              requireNonNull(getNode(nodeId).configFile()).toString()));
      scope.startProcess(
          createBuilder(command), scope.getDirectory().resolve("restarted-" + nodeId + ".log"));
      stoppedNodeIds.remove(nodeId);
    }
  }

  public boolean hasAdjustableClock(int nodeId) {
    return Files.exists(getClockFile(nodeId));
  }

  /** Makes the node's next processes run under libfaketime, or throws if that is missing. */
  public void makeClockAdjustable(int nodeId) throws IOException, InterruptedException {
    setClockOffset(nodeId, "+0");
    Programs.runCommand(getClockScript(), getClockFile(nodeId).toString(), "true");
  }

  /** Sets the offset of an adjustable clock. */
  public void setClockOffset(int nodeId, String signedSeconds) throws IOException {
    Path temporaryFile =
        Files.writeString(scope.getDirectory().resolve("clock.tmp"), signedSeconds + "\n");
    Files.move(temporaryFile, getClockFile(nodeId), StandardCopyOption.ATOMIC_MOVE);
  }

  private void startCluster() throws IOException, InterruptedException {
    Checkout checkout = spec.checkout();
    List<String> command = new ArrayList<>();
    if (spec.peer() == null) {
      checkout.buildIfNeeded();
      command.addAll(List.of(checkout.getLauncher(), "local"));
      if (spec.siteCount() > 0
          && Programs.runCommand(checkout.getLauncher(), "local", "--help").contains("--sites")) {
        // Without this option, a release gets its sites only from NodeLauncher.
        command.add("--sites=" + spec.siteCount());
      }
    } else {
      Programs.runCommand(checkout.getScript("peer"), "build");
      command.addAll(List.of(checkout.getScript("peer"), spec.peer()));
    }
    Path dataDirectory = scope.getDirectory().resolve("cluster");
    command.addAll(List.of("--data-dir", dataDirectory.toString()));
    command.addAll(spec.arguments());
    ProcessBuilder builder = createBuilder(command);
    if (NodeLauncher.isNeeded(spec)) {
      NodeLauncher.writeScript(nodeLauncher, checkout, spec);
      // This variable overrides the command line, so it works with the launcher of any release.
      builder.environment().put("_JAVA_OPTIONS", "\"-Donelog.launcher=" + nodeLauncher + "\"");
    }
    Path logFile = scope.getDirectory().resolve("local.log");
    Process process = scope.startProcess(builder, logFile);
    Path file = dataDirectory.resolve("cluster.json");
    waitUntil(file.toString(), () -> Files.exists(file) || !process.isAlive());
    if (!process.isAlive()) {
      throw new IOException(
          requireNonNullElse(spec.peer(), "onelog local")
              + " exited during start-up:\n"
              + Files.readString(logFile).strip());
    }
    clusterFile = ClusterFile.read(file);
  }

  private ProcessBuilder createBuilder(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(spec.environment());
    return builder;
  }

  private Path getClockFile(int nodeId) {
    return scope.getDirectory().resolve("clock-" + nodeId);
  }

  private static String getClockScript() {
    return Checkout.findCurrent().getScript("with-clock");
  }
}
