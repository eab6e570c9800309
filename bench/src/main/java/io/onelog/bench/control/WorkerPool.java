package io.onelog.bench.control;

import io.onelog.bench.control.Messages.Hello;
import io.onelog.bench.metrics.ProcessMonitor;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts local workers and accepts remote ones. Closing the pool disconnects all of them, which
 * stops their load, and ends the processes that it started.
 */
final class WorkerPool implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);
  private static final String WORKER_MAIN_CLASS = "io.onelog.bench.WorkerCommand";
  private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(10);
  private static final long EXIT_TIMEOUT_SECONDS = 5;
  private static final int ACCEPT_BACKLOG = 1_024;

  /**
   * A collector pause would count as broker latency, and the parallel collector pauses for 10 to 30
   * ms with 18,000 connections. Pre-touching keeps page faults out of the run.
   */
  private static final List<String> DEVICE_HEAP_OPTIONS =
      List.of("-XX:+UseZGC", "-XX:SoftMaxHeapSize=512m", "-Xms512m", "-XX:+AlwaysPreTouch");

  /** Consumers allocate gigabytes per second and retain little, so pauses are short and cheap. */
  private static final List<String> CONSUMER_HEAP_OPTIONS =
      List.of(
          "-XX:+UseParallelGC",
          "-XX:ParallelGCThreads=4",
          "-Xmn512m",
          "-Xms768m",
          "-XX:+AlwaysPreTouch");

  private static final List<String> WORKER_JVM_OPTIONS =
      List.of(
          "-Xmx4g",
          "-XX:+ExitOnOutOfMemoryError",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dorg.slf4j.simpleLogger.log.org.apache.kafka=error");

  private final Duration timeout;
  private final List<ControlChannel> channels = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();

  /** Creates a pool that waits up to {@code timeout} for each worker to connect. */
  WorkerPool(Duration timeout) {
    this.timeout = timeout;
  }

  /** Waits for {@code count} workers that were started elsewhere to connect to {@code address}. */
  List<WorkerHandle> acceptRemoteWorkers(InetSocketAddress address, int count) throws IOException {
    try (ServerSocket listener = new ServerSocket()) {
      listener.setReuseAddress(true);
      listener.bind(address, ACCEPT_BACKLOG);
      return acceptWorkers(listener, count);
    }
  }

  /** Starts one child process, with this JVM's class path, for each element of {@code roles}. */
  List<WorkerHandle> startProcesses(List<WorkerRole> roles) throws IOException {
    try (ServerSocket listener = createLoopbackListener()) {
      String address = listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
      for (WorkerRole role : roles) {
        processes.add(startProcess(role, address));
      }
      return acceptWorkers(listener, roles.size());
    }
  }

  /** Starts a worker on a thread of this process. */
  WorkerHandle startThread(ProcessMonitor monitor) throws IOException {
    try (ServerSocket listener = createLoopbackListener()) {
      var address = new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());
      Thread.ofPlatform()
          .name("bench-worker")
          .daemon()
          .start(
              () -> {
                try {
                  Worker.run(
                      address,
                      WorkerRole.MONITOR,
                      monitor,
                      plan -> plan,
                      timeout,
                      WorkerListener.NONE);
                } catch (IOException | InterruptedException e) {
                  LOG.debug("The coordinator aborted the run and reports the cause", e);
                }
              });
      return acceptWorkers(listener, 1).getFirst();
    }
  }

  @Override
  public void close() throws IOException {
    try {
      for (ControlChannel channel : channels) {
        channel.close();
      }
      processes.forEach(Process::destroyForcibly);
      for (Process process : processes) {
        process.waitFor(EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static Process startProcess(WorkerRole role, String coordinator) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        role == WorkerRole.DEVICES || role == WorkerRole.DISPATCHERS
            ? DEVICE_HEAP_OPTIONS
            : CONSUMER_HEAP_OPTIONS);
    command.addAll(WORKER_JVM_OPTIONS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), WORKER_MAIN_CLASS));
    command.addAll(List.of("--coordinator", coordinator, "--role", role.toString()));
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static ServerSocket createLoopbackListener() throws IOException {
    return new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
  }

  private List<WorkerHandle> acceptWorkers(ServerSocket listener, int count) throws IOException {
    listener.setSoTimeout(Math.toIntExact(timeout.toMillis()));
    List<WorkerHandle> workers = new ArrayList<>();
    while (workers.size() < count) {
      Socket socket;
      try {
        socket = listener.accept();
      } catch (SocketTimeoutException e) {
        throw new IOException(
            "%d of %d workers connected, and no other within --timeout=%d s"
                .formatted(workers.size(), count, timeout.toSeconds()),
            e);
      }
      try {
        workers.add(greetWorker(new ControlChannel(socket)));
      } catch (IOException e) {
        LOG.warn("Rejected a connection from {}: {}", socket.getInetAddress(), e.toString());
        socket.close();
      }
    }
    return workers;
  }

  private WorkerHandle greetWorker(ControlChannel channel) throws IOException {
    channel.setReadTimeout(HELLO_TIMEOUT);
    Hello hello = channel.receive(Hello.class);
    if (hello.protocolVersion() != Messages.PROTOCOL_VERSION) {
      throw new IOException(
          "protocolVersion=" + hello.protocolVersion() + ", expected " + Messages.PROTOCOL_VERSION);
    }
    channels.add(channel);
    return new WorkerHandle(channel, hello.role());
  }
}
