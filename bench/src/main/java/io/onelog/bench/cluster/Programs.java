package io.onelog.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs short commands. */
public final class Programs {
  private Programs() {}

  /** Returns the standard output of {@code command}, and throws unless its exit code is 0. */
  public static String runCommand(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " exited with code " + process.exitValue());
    }
    return output;
  }
}
