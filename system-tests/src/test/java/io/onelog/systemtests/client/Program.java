package io.onelog.systemtests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A running command-line client. */
public final class Program implements AutoCloseable {
  /** The exit code, standard output and standard error of a program that has ended. */
  public record Result(int exitCode, String output, String errors) {
    public JsonNode parseJson() throws IOException {
      return new ObjectMapper().readTree(output);
    }
  }

  private final String commandLine;
  private final Path outputFile = Files.createTempFile("onelog-test", ".out");
  private final Path errorFile = Files.createTempFile("onelog-test", ".err");
  private final Process process;

  /**
   * Starts {@code commandLine}, whose arguments are separated by single spaces, without a shell.
   */
  public Program(String commandLine) throws IOException {
    this(List.of(commandLine.split(" ")), Map.of());
  }

  /** Starts {@code command} with the additional variables of {@code environment}. */
  public Program(List<String> command, Map<String, String> environment) throws IOException {
    commandLine = String.join(" ", command);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().putAll(environment);
    process = builder.start();
  }

  /** Runs {@code commandLine} on {@code inputLines} and returns its output lines. */
  public static List<String> run(String commandLine, String... inputLines)
      throws IOException, InterruptedException {
    try (Program program = new Program(commandLine)) {
      program.sendInput(inputLines);
      return program.awaitOutput();
    }
  }

  /** Runs {@code commandLine}, which must fail, and returns its standard error. */
  public static String runFailing(String commandLine, String... inputLines)
      throws IOException, InterruptedException {
    try (Program program = new Program(commandLine)) {
      program.sendInput(inputLines);
      Result result = program.awaitExit();
      assertThat(result.exitCode()).as("`%s`: %s", commandLine, result).isNotZero();
      return result.errors();
    }
  }

  private void sendInput(String... lines) throws IOException {
    try (OutputStream input = process.getOutputStream()) {
      for (String line : lines) {
        input.write((line + "\n").getBytes(UTF_8));
      }
    }
  }

  public void writeLine(String line) throws IOException {
    process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  /** Sends {@code signal}, such as STOP or CONT. */
  public void sendSignal(String signal) throws IOException, InterruptedException {
    assertThat(process.isAlive()).as("`%s` still has its pid", commandLine).isTrue();
    Process kill =
        new ProcessBuilder("sh", "-c", "kill -s %s %d".formatted(signal, process.pid())).start();
    assertThat(kill.waitFor()).as("exit code of kill -s %s for `%s`", signal, commandLine).isZero();
  }

  /** Sends SIGTERM, and waits for the exit. */
  public void terminate() {
    process.destroy();
    process.onExit().orTimeout(LocalCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  /** Replaces {@code file} with the standard error so far. */
  public void saveErrors(Path file) throws IOException {
    Files.copy(errorFile, file, StandardCopyOption.REPLACE_EXISTING);
  }

  public void closeInput() throws IOException {
    process.getOutputStream().close();
  }

  /** Returns the output so far of a program that must still be running. */
  public List<String> readOutput() throws IOException {
    if (!process.isAlive()) {
      throw new IllegalStateException(
          "`" + commandLine + "` has exited; stderr: " + Files.readString(errorFile));
    }
    return Files.readAllLines(outputFile);
  }

  /** Waits for a successful exit and returns the output lines. */
  public List<String> awaitOutput() throws IOException, InterruptedException {
    Result result = awaitExit();
    assertThat(result.exitCode()).as("`%s`: %s", commandLine, result).isZero();
    return result.output().lines().toList();
  }

  /** Waits for the exit, and fails on a timeout. */
  public Result awaitExit() throws IOException, InterruptedException {
    boolean hasExited = process.waitFor(LocalCluster.TIMEOUT);
    String output = Files.readString(outputFile);
    String errors = Files.readString(errorFile);
    assertThat(hasExited)
        .as("exit of `%s`; stdout: %s; stderr: %s", commandLine, output, errors)
        .isTrue();
    return new Result(process.exitValue(), output, errors);
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly();
    Files.delete(outputFile);
    Files.delete(errorFile);
  }
}
