package io.onelog.bench;

import io.onelog.bench.fault.NetworkNamespace;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Maps the outcome of a command to the exit codes of {@code onelog bench}. */
@Command(mixinStandardHelpOptions = true, sortOptions = false, abbreviateSynopsis = true)
abstract class AbstractBenchCommand implements Callable<Integer> {
  static final int EXIT_OK = 0;
  static final int EXIT_AUDIT_FAILED = 1;
  static final int EXIT_INVALID_OPTION = 2;
  static final int EXIT_ABORTED = 3;

  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec spec;

  /**
   * Returns whether every run passed.
   *
   * @throws IllegalArgumentException if an option is invalid
   */
  abstract boolean execute(PrintWriter output) throws IOException, InterruptedException;

  /** Returns whether the command changes packet filters, and so must run in its own namespace. */
  boolean needsNetworkNamespace() {
    return false;
  }

  @Override
  public final Integer call() throws InterruptedException {
    try {
      if (needsNetworkNamespace() && !NetworkNamespace.isEntered()) {
        return NetworkNamespace.runLauncher(
            spec.root().commandLine().getParseResult().originalArgs());
      }
      return execute(spec.commandLine().getOut()) ? EXIT_OK : EXIT_AUDIT_FAILED;
    } catch (IllegalArgumentException | IOException | UncheckedIOException e) {
      spec.commandLine().getErr().println("onelog bench: " + e.getMessage());
      return e instanceof IllegalArgumentException ? EXIT_INVALID_OPTION : EXIT_ABORTED;
    }
  }
}
