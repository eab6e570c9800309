package io.onelog.bench.fault;

import com.sun.security.auth.module.UnixSystem;
import io.onelog.bench.cluster.Checkout;
import io.onelog.bench.cluster.Programs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a benchmark in a new network namespace, where its packet filters affect no other program.
 */
public final class NetworkNamespace {
  private static final String MARKER_VARIABLE = "BENCHMARK_NETWORK_NAMESPACE";

  private NetworkNamespace() {}

  /** Returns whether {@link #runLauncher} started this process. */
  public static boolean isEntered() {
    return System.getenv(MARKER_VARIABLE) != null;
  }

  /**
   * Runs {@code bin/onelog} with {@code arguments} in a new namespace, and returns its exit code.
   */
  public static int runLauncher(List<String> arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("unshare", "--net"));
    if (new UnixSystem().getUid() != 0) {
      // Each node needs a group id of its own.
      command.addAll(List.of("--map-root-user", "--map-auto"));
    }
    command.add(Checkout.findCurrent().getLauncher());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put(MARKER_VARIABLE, "1");
    Process process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy, "shutdown"));
    return process.waitFor();
  }

  /** Throws unless the namespace is new, which it is if no interface is up. */
  public static void enableLoopback() throws IOException, InterruptedException {
    if (!Programs.runCommand("ip", "-brief", "link", "show", "up").isBlank()) {
      throw new IOException(MARKER_VARIABLE + " is set, but the network namespace is not new");
    }
    Programs.runCommand("ip", "link", "set", "lo", "up");
  }
}
