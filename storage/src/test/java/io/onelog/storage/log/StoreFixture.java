package io.onelog.storage.log;

import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.testkit.PowerLossError;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A store on a simulated host. */
final class StoreFixture implements LogStore.Listener {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Simulator simulator;
  private final SimulatedHost host;
  private final Consumer<ShardLog> durabilityListener;
  private final List<IOException> failures = new ArrayList<>();
  private SimulatedProcess process;
  private List<SimulatedLoop> loops = List.of();
  private MultiLoopStore store;

  StoreFixture(long seed, Consumer<ShardLog> durabilityListener) {
    this.durabilityListener = durabilityListener;
    simulator = new Simulator(seed);
    host = simulator.getHost("node");
  }

  /** Starts a store whose shards are on the main loop. */
  LogStore start(StorageConfig config) {
    return start(config, 0);
  }

  /** Starts a process, and another for as long as the power fails during recovery. */
  MultiLoopStore start(StorageConfig config, int shardLoopCount) {
    failures.clear();
    while (true) {
      process = host.startProcess();
      loops =
          shardLoopCount == 0
              ? List.of(process)
              : IntStream.range(0, shardLoopCount)
                  .mapToObj(index -> process.createLoop("shard-" + index))
                  .toList();
      try {
        store = MultiLoopStore.open(process, loops, config);
        store.setListener(this);
        return store;
      } catch (PowerLossError e) {
        host.losePower();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Starts a process that opens no store. */
  SimulatedProcess startProcess() {
    process = host.startProcess();
    return process;
  }

  Simulator getSimulator() {
    return simulator;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  List<SimulatedLoop> getLoops() {
    return loops;
  }

  SimulatedDisk getDisk() {
    return host.getDisk();
  }

  List<IOException> getFailures() {
    return failures;
  }

  List<String> listFiles(String suffix) {
    return getDisk().listFiles().stream().filter(path -> path.endsWith(suffix)).toList();
  }

  void deleteFile(String path) {
    try {
      process.getFileSystem().delete(path);
      process.getFileSystem().syncDirectory(path.substring(0, path.lastIndexOf('/')));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void losePower() {
    host.losePower();
  }

  /** Runs until every change is durable and all background work is done. */
  void runUntilIdle() {
    store.sync();
    simulator.runFor(Duration.ofSeconds(3));
  }

  void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, TIMEOUT);
  }

  /** Starts an asynchronous operation and runs until it passes a result, which may be null. */
  <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  @Override
  public void onDurable(List<ShardLog> logs) {
    logs.forEach(durabilityListener);
  }

  @Override
  public void onFailure(IOException cause) {
    failures.add(cause);
  }
}
