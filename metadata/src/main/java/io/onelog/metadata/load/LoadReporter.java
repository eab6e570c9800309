package io.onelog.metadata.load;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.ShardLoad;
import io.onelog.metadata.protocol.LoadReport;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a storage node's {@link LoadReport}s. */
public final class LoadReporter {
  private static final Logger LOG = LoggerFactory.getLogger(LoadReporter.class);

  /** Samples the node's replicas. */
  @FunctionalInterface
  public interface ReplicaSource {
    /** Calls {@code callback} on the main loop. */
    void sampleReplicas(Consumer<List<ReplicaSample>> callback);
  }

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final Messenger messenger;
  private final MetadataClient client;
  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private ReplicaSource source = callback -> callback.accept(List.of());
  private BooleanSupplier isDiskFull = () -> false;
  private Map<ShardId, Long> previousAppendedBytes = Map.of();
  private long sampledAtNanos;
  private boolean isReporting;

  /**
   * A voter that is new or has restarted has no report, and should not wait an interval for one.
   */
  private List<Long> reportedVoterIncarnations = List.of();

  public LoadReporter(
      Environment environment, Messenger messenger, MetadataClient client, FileSystem fileSystem) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.messenger = messenger;
    this.client = client;
    this.fileSystem = fileSystem;
    this.executor = fileSystem.createExecutor("load-report");
  }

  public void setSource(ReplicaSource newSource, BooleanSupplier newIsDiskFull) {
    source = newSource;
    isDiskFull = newIsDiskFull;
  }

  public void start(MetadataConfig config) {
    long intervalNanos = config.placement().loadReportInterval().toNanos();
    loop.schedulePeriodic(config.heartbeatInterval(), () -> reportIfDue(intervalNanos));
  }

  private void reportIfDue(long intervalNanos) {
    ClusterMetadata metadata = client.getMetadata();
    List<Integer> voterIds =
        metadata.getMembership().voters().getNodeIds().stream().filter(metadata::isAlive).toList();
    List<Long> incarnations = voterIds.stream().map(metadata::getIncarnation).toList();
    if (!isReporting
        && !voterIds.isEmpty()
        && versionGate.isActive(ClusterVersion.V3)
        && (loop.getMonotonicNanos() - sampledAtNanos >= intervalNanos
            || !incarnations.equals(reportedVoterIncarnations))) {
      isReporting = true;
      reportedVoterIncarnations = incarnations;
      source.sampleReplicas(samples -> sendReport(voterIds, computeLoads(samples)));
    }
  }

  private Map<ShardId, ShardLoad> computeLoads(List<ReplicaSample> samples) {
    long elapsedMs =
        Math.max(1, TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - sampledAtNanos));
    Map<ShardId, ShardLoad> loads = new TreeMap<>();
    Map<ShardId, Long> appendedBytes = new HashMap<>();
    for (ReplicaSample sample : samples) {
      long addedBytes =
          sample.appendedBytes()
              - previousAppendedBytes.getOrDefault(sample.shardId(), Long.MAX_VALUE);
      appendedBytes.put(sample.shardId(), sample.appendedBytes());
      if (sample.sizeBytes() > 0) {
        loads.put(
            sample.shardId(),
            new ShardLoad(sample.sizeBytes(), Math.max(0, addedBytes) * 1000 / elapsedMs));
      }
    }
    previousAppendedBytes = appendedBytes;
    sampledAtNanos = loop.getMonotonicNanos();
    return loads;
  }

  /** The disk is measured after the replicas, so bytes that arrive in between count twice. */
  private void sendReport(List<Integer> voterIds, Map<ShardId, ShardLoad> loads) {
    boolean reportsFullDisk = versionGate.isActive(ClusterVersion.V6) && isDiskFull.getAsBoolean();
    executor.submit(
        () -> {
          long usedBytes = fileSystem.getUsedBytes();
          return new LoadReport(
              usedBytes, usedBytes + fileSystem.getFreeBytes(), loads, reportsFullDisk);
        },
        report -> {
          isReporting = false;
          voterIds.forEach(id -> messenger.send(Endpoint.ofNode(id), report));
        },
        failure -> {
          isReporting = false;
          LOG.warn("Cannot measure the data directory's disk", failure);
        });
  }
}
