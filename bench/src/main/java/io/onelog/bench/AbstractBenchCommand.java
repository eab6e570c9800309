package io.onelog.bench;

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

  @Override
  public final Integer call() throws InterruptedException {
    try {
      return execute(spec.commandLine().getOut()) ? EXIT_OK : EXIT_AUDIT_FAILED;
    } catch (IllegalArgumentException | IOException | UncheckedIOException e) {
      spec.commandLine().getErr().println("onelog bench: " + e.getMessage());
      return e instanceof IllegalArgumentException ? EXIT_INVALID_OPTION : EXIT_ABORTED;
    }
  }
}
