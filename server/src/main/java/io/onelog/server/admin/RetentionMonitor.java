package io.onelog.server.admin;

import io.micrometer.core.instrument.Gauge;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadRecords;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.SkippedOffsets;
import io.onelog.tiering.TieringReport;
import io.onelog.tiering.TieringService;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Samples the readers that are behind on this node, for metrics and reports. Confined to the main
 * loop.
 */
public final class RetentionMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

  /** The write rate is a moving average over about an hour of samples. */
  private static final int RATE_SAMPLE_COUNT = 720;

  /** With ids of 1,024 characters, this keeps a report below the limit of a message. */
  private static final int MAX_REPORTED_COUNT = 1_000;

  private final MetadataClient metadata;
  private final StorageAccess storage;
  private final long minFreeBytes;
  private final @Nullable TieringService tiering;
  private final VersionGate versionGate;
  private final GroupLagMonitor groups;
  private final RemovedGroupCounter removedGroups;
  private final SeriesGauge heldRecords;
  private final SeriesGauge heldBytes;
  private Map<ShardId, Long> replicaSizes = Map.of();
  private Map<ShardId, SkippedOffsets> skippedOffsets = Map.of();
  private int rateSampleCount;
  private boolean isSampling;
  private volatile double writtenBytesPerSecond;
  private volatile boolean hasStalledRead;
  private volatile long oldestTransactionAgeMillis;

  /** Creates the monitor and starts its timer. {@code tiering} is null without an object store. */
  public RetentionMonitor(
      Environment environment,
      MetadataClient metadata,
      StorageAccess storage,
      long minFreeBytes,
      @Nullable TieringService tiering) {
    this.tiering = tiering;
    this.versionGate = environment.getVersionGate();
    this.metadata = metadata;
    this.storage = storage;
    this.minFreeBytes = minFreeBytes;
    groups = new GroupLagMonitor(environment, metadata);
    removedGroups = new RemovedGroupCounter(environment, metadata, storage);
    heldRecords = new SeriesGauge(environment, "onelog.retention.holder.records", "holder");
    heldBytes = new SeriesGauge(environment, "onelog.retention.holder.bytes", "holder");
    Gauge.builder("onelog.retention.written.bytes.per.second", () -> writtenBytesPerSecond)
        .register(environment.metrics());
    Gauge.builder("onelog.storage.read.stalled", () -> hasStalledRead ? 1 : 0)
        .register(environment.metrics());
    Gauge.builder(
            "onelog.transaction.oldest.open.seconds", () -> oldestTransactionAgeMillis / 1000.0)
        .register(environment.metrics());
    registerTieringGauge(environment, "pending.bytes", TieringReport::pendingBytes);
    registerTieringGauge(environment, "overdue.seconds", report -> report.overdueMillis() / 1000.0);
    registerTieringGauge(
        environment, "backup.age.seconds", report -> report.backupAgeMillis() / 1000.0);
    registerTieringGauge(environment, "failing", report -> report.problem() == null ? 0 : 1);
    registerTieringGauge(environment, "missing.objects", report -> report.missingKeys().size());
    environment.loop().schedulePeriodic(SAMPLE_INTERVAL, this::requestSample);
  }

  private void registerTieringGauge(
      Environment environment, String name, ToDoubleFunction<TieringReport> value) {
    Gauge.builder(
            "onelog.tiering." + name,
            () -> tiering == null ? 0 : value.applyAsDouble(tiering.getReport()))
        .register(environment.metrics());
  }

  /** Returns the skipped offsets of each local replica, as of the last report. */
  public Map<ShardId, SkippedOffsets> getSkippedOffsets() {
    return skippedOffsets;
  }

  RetentionReport createReport(StorageSample sample) {
    skippedOffsets = sample.skippedOffsets();
    return new RetentionReport(
        selectLargest(sample.holds(), RetentionHold::heldBytes),
        selectLargest(groups.listIdleGroups(), UnreadRecords::recordCount),
        (long) Math.ceil(writtenBytesPerSecond),
        minFreeBytes,
        tiering != null && versionGate.isActive(ClusterVersion.V3) ? tiering.getReport() : null);
  }

  private static <T> List<T> selectLargest(List<T> items, ToLongFunction<T> size) {
    return items.stream()
        .sorted(Comparator.comparingLong(size).reversed())
        .limit(MAX_REPORTED_COUNT)
        .toList();
  }

  private void requestSample() {
    if (!isSampling) {
      isSampling = true;
      storage.takeSample(this::onSample);
    }
  }

  private void onSample(StorageSample sample) {
    isSampling = false;
    groups.takeSample(sample);
    removedGroups.reportOffsetsIfDue();
    heldRecords.setValues(sumHolds(sample, RetentionHold::getHeldRecordCount));
    heldBytes.setValues(sumHolds(sample, RetentionHold::heldBytes));
    sampleWriteRate(sample);
    hasStalledRead = sample.hasStalledRead();
    oldestTransactionAgeMillis = sample.getOldestTransactionAgeMillis();
  }

  private Map<SeriesGauge.Series, Long> sumHolds(
      StorageSample sample, ToLongFunction<RetentionHold> value) {
    Map<SeriesGauge.Series, Long> sums = new HashMap<>();
    for (RetentionHold hold : sample.holds()) {
      StreamInfo stream = metadata.getMetadata().getStream(hold.shardId().streamId());
      if (stream != null) {
        sums.merge(
            new SeriesGauge.Series(hold.holder(), stream.name()),
            value.applyAsLong(hold),
            Long::sum);
      }
    }
    return sums;
  }

  private void sampleWriteRate(StorageSample sample) {
    Map<ShardId, Long> sizes = new HashMap<>();
    long addedBytes = 0;
    for (QueryResult.ReplicaReport replica : sample.replicas()) {
      long sizeBytes = replica.sizeBytes();
      sizes.put(replica.shardId(), sizeBytes);
      addedBytes +=
          Math.max(0, sizeBytes - replicaSizes.getOrDefault(replica.shardId(), sizeBytes));
    }
    replicaSizes = sizes;
    rateSampleCount = Math.min(rateSampleCount + 1, RATE_SAMPLE_COUNT);
    double average = writtenBytesPerSecond;
    writtenBytesPerSecond =
        average + ((double) addedBytes / SAMPLE_INTERVAL.toSeconds() - average) / rateSampleCount;
  }
}
