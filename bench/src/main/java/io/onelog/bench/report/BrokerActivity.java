package io.onelog.bench.report;

import io.onelog.bench.cluster.MetricValues;
import io.onelog.bench.metrics.ThreadUsage;
import io.onelog.core.Stage;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the brokers' own metrics say about the measured seconds. A metric that they do not export is
 * absent.
 *
 * @param nodeCount the nodes that answered
 * @param rates events per second, summed over those nodes
 * @param loops by thread group
 * @param stages by the label of their {@link Stage}
 */
public record BrokerActivity(
    int nodeCount,
    Map<String, Double> rates,
    Map<String, Loops> loops,
    Map<String, StageLatency> stages) {
  private static final String CYCLE_COUNT = "onelog_loop_cycle_seconds_count";
  private static final String FRAME_COUNT = "onelog_transport_frames_sent_total";
  private static final List<Map.Entry<String, String>> METRICS_BY_RATE =
      List.of(
          Map.entry("cycles", CYCLE_COUNT),
          Map.entry("publish_frames", "onelog_stream_received_frames_total"),
          Map.entry("replication_frames", "onelog_replication_frames_sent_total"),
          Map.entry("entries", "onelog_replication_appended_entries_total"),
          Map.entry("stream_entries", "onelog_stream_appended_entries_total"),
          Map.entry("wal_syncs", "onelog_storage_commit_seconds_count"));

  /**
   * The loops of one thread group.
   *
   * @param maxBusyPercent the share of the time that the busiest one spent in cycles
   */
  public record Loops(int count, double cyclesPerSecond, double maxBusyPercent) {
    Loops add(Loops other) {
      return new Loops(
          count + other.count,
          cyclesPerSecond + other.cyclesPerSecond,
          Math.max(maxBusyPercent, other.maxBusyPercent));
    }
  }

  /** The samples of one stage. A percentile is the upper bound of its histogram bucket. */
  public record StageLatency(double samplesPerSecond, double meanMs, double p50Ms, double p99Ms) {}

  /** Summarizes the rates per second of each node's metrics. */
  public static BrokerActivity summarize(List<MetricValues> nodeRates) {
    MetricValues total = nodeRates.stream().reduce(MetricValues.EMPTY, MetricValues::add);
    return new BrokerActivity(
        nodeRates.size(), collectRates(total), summarizeLoops(nodeRates), summarizeStages(total));
  }

  private static Map<String, Double> collectRates(MetricValues total) {
    Map<String, Double> rates = new LinkedHashMap<>();
    total
        .groupByLabel("peer")
        .forEach((peer, values) -> addRate(rates, peer + "_frames", values, FRAME_COUNT));
    METRICS_BY_RATE.forEach(entry -> addRate(rates, entry.getKey(), total, entry.getValue()));
    return rates;
  }

  private static void addRate(
      Map<String, Double> rates, String name, MetricValues values, String metric) {
    if (values.hasMetric(metric)) {
      rates.put(name, values.sumMetric(metric));
    }
  }

  private static Map<String, Loops> summarizeLoops(List<MetricValues> nodeRates) {
    Map<String, Loops> loops = new TreeMap<>();
    for (MetricValues node : nodeRates) {
      for (Map.Entry<String, MetricValues> loop : node.groupByLabel("loop").entrySet()) {
        MetricValues values = loop.getValue();
        if (values.hasMetric(CYCLE_COUNT)) {
          double busyPercent = 100 * values.sumMetric("onelog_loop_cycle_seconds_sum");
          loops.merge(
              ThreadUsage.getGroupName(loop.getKey()),
              new Loops(1, values.sumMetric(CYCLE_COUNT), busyPercent),
              Loops::add);
        }
      }
    }
    return loops;
  }

  /** Stages that only the broker's build knows follow the others. */
  private static Map<String, StageLatency> summarizeStages(MetricValues total) {
    Map<String, MetricValues> histograms = total.groupByLabel("stage");
    Stream<String> knownLabels = Arrays.stream(Stage.values()).map(Stage::getLabel);
    Map<String, StageLatency> stages = new LinkedHashMap<>();
    for (String label :
        Stream.concat(knownLabels, histograms.keySet().stream()).distinct().toList()) {
      MetricValues histogram = histograms.getOrDefault(label, MetricValues.EMPTY);
      double count = histogram.sumMetric("onelog_stage_seconds_count");
      if (count > 0) {
        stages.put(
            label,
            new StageLatency(
                count,
                1e3 * histogram.sumMetric("onelog_stage_seconds_sum") / count,
                findBucketBoundMs(histogram, 0.5 * count),
                findBucketBoundMs(histogram, 0.99 * count)));
      }
    }
    return stages;
  }

  private static double findBucketBoundMs(MetricValues histogram, double rank) {
    return histogram.groupByLabel("le").entrySet().stream()
        .filter(bucket -> !bucket.getKey().equals("+Inf"))
        .filter(bucket -> bucket.getValue().sumMetric("onelog_stage_seconds_bucket") >= rank)
        .mapToDouble(bucket -> 1e3 * Double.parseDouble(bucket.getKey()))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
