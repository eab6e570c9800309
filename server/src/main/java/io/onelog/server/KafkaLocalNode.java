package io.onelog.server;

import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.kafka.admin.LocalNode;
import io.onelog.metadata.load.LoadReporter;
import io.onelog.metadata.load.ReplicaSample;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.transaction.server.TransactionConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives Kafka's admin APIs access to the rest of a storage node. Confined to the main loop. */
final class KafkaLocalNode implements LocalNode {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaLocalNode.class);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration ENFORCEMENT_TIMEOUT = Duration.ofSeconds(3);

  private final Node node;
  private final FileSystem fileSystem;
  private final LoadReporter.ReplicaSource replicas;

  /** Created on first use, because it starts a thread. */
  private @Nullable IoExecutor executor;

  /** {@code node} may still be under construction. */
  KafkaLocalNode(Node node, FileSystem fileSystem, LoadReporter.ReplicaSource replicas) {
    this.node = node;
    this.fileSystem = fileSystem;
    this.replicas = replicas;
  }

  @Override
  public String getDataDirectory() {
    Path directory = node.getConfig().dataDirectory();
    return directory == null ? "" : directory.toAbsolutePath().normalize().toString();
  }

  @Override
  public TransactionConfig getTransactionConfig() {
    return node.getConfig().modules().transaction();
  }

  @Override
  public long getControllerTerm() {
    return node.getMetadataService().getControllerTerm();
  }

  @Override
  public void measureStorage(Consumer<StorageUsage> callback) {
    replicas.sampleReplicas(samples -> measureDisk(samples, callback));
  }

  private void measureDisk(List<ReplicaSample> samples, Consumer<StorageUsage> callback) {
    if (executor == null) {
      executor = fileSystem.createExecutor("log-dirs");
    }
    executor.submit(
        () -> {
          long freeBytes = fileSystem.getFreeBytes();
          return new StorageUsage(samples, fileSystem.getUsedBytes() + freeBytes, freeBytes);
        },
        callback,
        failure -> {
          LOG.warn("Cannot measure the data directory's disk", failure);
          callback.accept(new StorageUsage(samples, -1, -1));
        });
  }

  @Override
  public void fetchVoterIndex(int nodeId, LongConsumer callback) {
    node.startQueries()
        .sendQuery(
            nodeId,
            new Query.ReportNode(),
            QUERY_TIMEOUT,
            result ->
                callback.accept(
                    result instanceof QueryResult.NodeReport report ? report.voterVersion() : -1));
  }

  @Override
  public void enforceAccess(Consumer<List<Integer>> callback) {
    node.getAccessEnforcer().enforceAccess(null, Duration.ZERO, ENFORCEMENT_TIMEOUT, callback);
  }

  @Override
  public void confirmEventSettings(Consumer<Optional<String>> callback) {
    node.confirmEventSettings(callback);
  }
}
