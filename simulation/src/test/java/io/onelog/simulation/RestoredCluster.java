package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.disk.FileSystem;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.History;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.tiering.restore.BackupDownloader;
import io.onelog.tiering.restore.RestoreFiles;
import io.onelog.tiering.store.BlockingStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;

/** A cluster in a simulator of its own, formed from a copy of another's objects. */
final class RestoredCluster {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Simulator simulator = new Simulator(2);
  final SimulatedCluster cluster;
  final ScriptedKafkaClient kafka;
  final NavigableMap<String, byte[]> objects;

  /** The nodes are stopped and empty. */
  RestoredCluster(SimulatedCluster source) {
    simulator.runFor(Duration.ofNanos(source.getSimulator().getNowNanos()));
    Coverage coverage = new Coverage();
    History history = new History(simulator);
    cluster = new SimulatedCluster(simulator, source.getShape(), history, coverage);
    kafka = new ScriptedKafkaClient(cluster, history, coverage);
    objects = requireNonNull(cluster.getObjectStore()).getObjects();
    objects.putAll(requireNonNull(source.getObjectStore()).getObjects());
  }

  /** Runs {@code onelog restore} on {@code node}, against {@code storedObjects}. */
  BackupDownloader.Report downloadBackup(
      SimulatedNode node, NavigableMap<String, byte[]> storedObjects, boolean isRehearsal)
      throws IOException {
    SimulatedProcess process = node.getHost().startProcess();
    FileSystem fileSystem = process.getFileSystem();
    fileSystem.createDirectories(RestoreFiles.DIRECTORY);
    fileSystem.syncDirectory("");
    BackupDownloader.Report report =
        new BackupDownloader(
                new MapStore(storedObjects),
                node.getId(),
                (path, contents) -> fileSystem.replaceFile(path, ByteBuffer.wrap(contents)))
            .downloadBackup(isRehearsal, SimulatedHost.toTrueTimeMillis(simulator.getNowNanos()));
    process.crash();
    return report;
  }

  void downloadBackups(boolean isRehearsal) throws IOException {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.hasRole(NodeRole.STORAGE) || node.hasRole(NodeRole.CONTROLLER)) {
        downloadBackup(node, objects, isRehearsal);
      }
    }
  }

  void startNodes() {
    cluster.getNodes().forEach(SimulatedNode::start);
    simulator.runUntil(
        () ->
            cluster.getMetadata().getSessionStream() != null && cluster.findHealthProblem() == null,
        TIMEOUT);
  }

  private record MapStore(NavigableMap<String, byte[]> objects) implements BlockingStore {
    @Override
    public void putObject(String key, List<byte[]> parts, boolean mayReplace) throws IOException {
      if (objects.putIfAbsent(key, parts.getFirst()) != null) {
        throw new FileAlreadyExistsException(key);
      }
    }

    @Override
    public byte[] getObject(String key, long position, int length) throws IOException {
      byte[] contents = objects.get(key);
      if (contents == null) {
        throw new NoSuchFileException(key);
      }
      return contents;
    }

    @Override
    public List<String> listKeys(String prefix, String afterKey, int maxKeyCount) {
      return objects.tailMap(afterKey, false).keySet().stream()
          .filter(key -> key.startsWith(prefix))
          .limit(maxKeyCount)
          .toList();
    }

    @Override
    public void deleteObjects(List<String> keys) {
      throw new AssertionError("a restore deletes " + keys);
    }
  }
}
