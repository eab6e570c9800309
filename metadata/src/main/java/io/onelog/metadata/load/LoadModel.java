package io.onelog.metadata.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.LoadProfile;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.PlacementConfig;
import io.onelog.metadata.ShardLoad;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.protocol.LoadReport;
import io.onelog.metadata.state.ControllerRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The {@link LoadReport}s that one voter has received, and the {@link LoadProfile} that they give.
 */
public final class LoadModel {
  /** A shard with less of both the bytes and the traffic is left out, which bounds the profile. */
  private static final double MIN_SHARD_FRACTION = 1.0 / 4096;

  /** The part of the bytes or of the traffic that must have shifted for a new profile. */
  private static final double MIN_SHIFTED_FRACTION = 0.1;

  /** The rates that a shard's leaders have reported in the current interval, and its last size. */
  private static final class Average {
    long sizeBytes;
    long rateSum;
    int rateCount;

    ShardLoad toLoad() {
      return new ShardLoad(sizeBytes, rateSum / rateCount);
    }
  }

  private final EventLoop loop;
  private final PlacementConfig config;
  private final Map<Integer, LoadReport> reports = new TreeMap<>();
  private final Map<ShardId, Average> averages = new TreeMap<>();
  private long intervalStartNanos;
  private long reportCount;

  public LoadModel(EventLoop loop, PlacementConfig config) {
    this.loop = loop;
    this.config = config;
    this.intervalStartNanos = loop.getMonotonicNanos();
  }

  /** Session shards are left out: devices spread evenly over them, and their cost is memory. */
  public void onReport(ClusterMetadata metadata, int nodeId, LoadReport report) {
    reports.put(nodeId, report);
    reportCount++;
    report
        .replicas()
        .forEach(
            (shardId, load) -> {
              if (metadata.getLeaderId(shardId) == nodeId
                  && !StreamKind.fromStreamId(shardId.streamId()).isInternal()) {
                Average average = averages.computeIfAbsent(shardId, _ -> new Average());
                average.sizeBytes = load.sizeBytes();
                average.rateSum += load.bytesPerSecond();
                average.rateCount++;
              }
            });
  }

  /** Returns the latest reports by node id. */
  public Map<Integer, LoadReport> getReports() {
    return reports;
  }

  public long getReportCount() {
    return reportCount;
  }

  /**
   * Ends the interval if it is due, and returns its profile if that should replace the recorded.
   */
  public Optional<ControllerRecord> closeIntervalIfDue(ClusterMetadata metadata) {
    if (loop.getMonotonicNanos() - intervalStartNanos < config.profileInterval().toNanos()) {
      return Optional.empty();
    }
    intervalStartNanos = loop.getMonotonicNanos();
    reports.keySet().removeIf(id -> metadata.getNode(id) == null);
    LoadProfile recorded =
        requireNonNullElse(metadata.getMembership().loadProfile(), LoadProfile.EMPTY);
    LoadProfile measured = createProfile(recorded);
    averages.clear();
    boolean isComplete =
        metadata.getLiveNodes(NodeRole.STORAGE).stream()
            .allMatch(node -> reports.containsKey(node.id()));
    boolean hasChanged =
        hasShifted(recorded.shards(), measured.shards(), ShardLoad::sizeBytes)
            || hasShifted(recorded.shards(), measured.shards(), ShardLoad::bytesPerSecond)
            || hasShifted(recorded.diskBytes(), measured.diskBytes(), bytes -> bytes);
    return isComplete && hasChanged
        ? Optional.of(
            new ControllerRecord.SetLoadProfile(measured.shards().isEmpty() ? null : measured))
        : Optional.empty();
  }

  /**
   * A stream's size or traffic counts only above its minimum. One that has fallen below it keeps
   * its recorded values, so that a quiet night moves nothing.
   */
  private LoadProfile createProfile(LoadProfile recorded) {
    Map<Integer, ShardLoad> streamTotals = new HashMap<>();
    averages.forEach(
        (shardId, average) ->
            streamTotals.merge(shardId.streamId(), average.toLoad(), ShardLoad::plus));
    Map<ShardId, ShardLoad> loads = new TreeMap<>();
    averages.forEach(
        (shardId, average) -> {
          ShardLoad streamTotal = requireNonNull(streamTotals.get(shardId.streamId()));
          ShardLoad previous = recorded.shards().getOrDefault(shardId, ShardLoad.ZERO);
          ShardLoad current = average.toLoad();
          loads.put(
              shardId,
              new ShardLoad(
                  (streamTotal.sizeBytes() >= config.minStreamBytes() ? current : previous)
                      .sizeBytes(),
                  (streamTotal.bytesPerSecond() >= config.minStreamBytesPerSecond()
                          ? current
                          : previous)
                      .bytesPerSecond()));
        });
    ShardLoad total = loads.values().stream().reduce(ShardLoad.ZERO, ShardLoad::plus);
    loads
        .values()
        .removeIf(
            load ->
                load.sizeBytes() <= total.sizeBytes() * MIN_SHARD_FRACTION
                    && load.bytesPerSecond() <= total.bytesPerSecond() * MIN_SHARD_FRACTION);
    Map<Integer, Long> diskBytes = new TreeMap<>();
    reports.forEach((nodeId, report) -> diskBytes.put(nodeId, Math.max(1, report.diskBytes())));
    return loads.isEmpty() ? LoadProfile.EMPTY : new LoadProfile(loads, diskBytes);
  }

  /** Compares fractions of the total, so even growth is no change. */
  private static <K, V> boolean hasShifted(
      Map<K, V> before, Map<K, V> after, ToLongFunction<V> getAmount) {
    Map<K, Double> differences = new LinkedHashMap<>();
    addFractions(differences, before, getAmount, -1);
    addFractions(differences, after, getAmount, 1);
    return differences.values().stream().mapToDouble(Math::abs).sum() / 2 >= MIN_SHIFTED_FRACTION;
  }

  private static <K, V> void addFractions(
      Map<K, Double> sums, Map<K, V> values, ToLongFunction<V> getAmount, int sign) {
    double total =
        Math.max(
            1,
            values.values().stream()
                .mapToDouble(value -> (double) getAmount.applyAsLong(value))
                .sum());
    values.forEach(
        (key, value) ->
            sums.merge(key, sign * (getAmount.applyAsLong(value) / total), Double::sum));
  }
}
