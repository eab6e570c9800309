package io.onelog.bench.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * A temporary directory and the processes that use it. Closing the scope, or stopping this JVM,
 * kills the processes with their descendants and deletes the directory.
 */
public final class ProcessScope implements AutoCloseable {
  private static final long EXIT_TIMEOUT_SECONDS = 30;

  private final Path directory;
  private final boolean keepsDirectory;
  private final boolean isGraceful;
  private final List<Process> processes = new ArrayList<>();
  private boolean closed;

  /** Creates the directory under {@code TMPDIR}. */
  public ProcessScope(String directoryPrefix, boolean keepsDirectory) throws IOException {
    this(directoryPrefix, keepsDirectory, /* isGraceful= */ false);
  }

  private ProcessScope(String directoryPrefix, boolean keepsDirectory, boolean isGraceful)
      throws IOException {
    this.isGraceful = isGraceful;
    Path parent = Path.of(requireNonNullElse(System.getenv("TMPDIR"), "/tmp")).toRealPath();
    this.directory = Files.createTempDirectory(parent, directoryPrefix);
    this.keepsDirectory = keepsDirectory;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "shutdown"));
  }

  /** Creates a scope whose processes first get SIGTERM, so that they can delete their own files. */
  public static ProcessScope createGraceful(String directoryPrefix) throws IOException {
    return new ProcessScope(directoryPrefix, /* keepsDirectory= */ false, /* isGraceful= */ true);
  }

  public Path getDirectory() {
    return directory;
  }

  /** Starts a process that appends its output to {@code logFile}. */
  public synchronized Process startProcess(ProcessBuilder builder, Path logFile)
      throws IOException {
    if (closed) {
      throw new IOException("the benchmark was interrupted");
    }
    builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    processes.add(builder.start());
    return processes.getLast();
  }

  /** Returns the process {@code pid} if it is running and belongs to this scope. */
  Optional<ProcessHandle> findProcess(long pid) {
    return listProcesses().stream()
        .filter(process -> process.pid() == pid && isRunning(process))
        .findAny();
  }

  /**
   * Sends SIGKILL to all {@code targets} at once, and waits until their ports and files are free.
   */
  static void killProcesses(List<ProcessHandle> targets) throws InterruptedException {
    targets.forEach(ProcessHandle::destroyForcibly);
    awaitExit(targets);
  }

  private static void awaitExit(List<ProcessHandle> targets) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(EXIT_TIMEOUT_SECONDS);
    while (targets.stream().anyMatch(ProcessScope::isRunning)
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(20);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    try {
      List<ProcessHandle> targets = listProcesses();
      if (isGraceful) {
        processes.forEach(Process::destroy);
        awaitExit(processes.stream().map(Process::toHandle).toList());
      }
      killProcesses(targets);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (!keepsDirectory) {
      IoUtil.delete(directory.toFile(), true);
    }
  }

  private synchronized List<ProcessHandle> listProcesses() {
    return processes.stream()
        .filter(Process::isAlive)
        .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
        .toList();
  }

  /** {@link ProcessHandle#isAlive} is also true of a zombie whose threads have all exited. */
  static boolean isRunning(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"), ISO_8859_1);
      return process.isAlive()
          && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException _) {
      return false;
    }
  }
}
