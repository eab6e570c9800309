package io.onelog.bench.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The samples of a page in Prometheus's text format, without timestamps.
 *
 * @param values by series, as in {@code name{label="value"}}
 */
public record MetricValues(Map<String, Double> values) {
  public static final MetricValues EMPTY = new MetricValues(Map.of());

  /** Parses {@code page}, and skips comments and values that are not finite. */
  public static MetricValues parse(String page) {
    Map<String, Double> values = new HashMap<>();
    Pattern.compile("(?m)^([a-z].*) (-?[0-9.]+(?:[eE][-+]?[0-9]+)?)$")
        .matcher(page)
        .results()
        .forEach(match -> values.put(match.group(1), Double.parseDouble(match.group(2))));
    return new MetricValues(values);
  }

  public boolean hasMetric(String name) {
    return values.keySet().stream().anyMatch(series -> hasName(series, name));
  }

  /** Returns the sum of all series of the metric {@code name}. */
  public double sumMetric(String name) {
    return values.entrySet().stream()
        .filter(entry -> hasName(entry.getKey(), name))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  /** Returns the series that have {@code label}, by its value. */
  public Map<String, MetricValues> groupByLabel(String label) {
    Pattern pattern = Pattern.compile("[{,]" + label + "=\"([^\"]*)\"");
    Map<String, MetricValues> groups = new TreeMap<>();
    values.forEach(
        (series, value) -> {
          Matcher matcher = pattern.matcher(series);
          if (matcher.find()) {
            groups
                .computeIfAbsent(matcher.group(1), _ -> new MetricValues(new HashMap<>()))
                .values
                .put(series, value);
          }
        });
    return groups;
  }

  /** Returns whether {@code earlier} comes from the same process as these values. */
  public boolean isSameProcess(MetricValues earlier) {
    String name = "process_start_time_seconds";
    return sumMetric(name) == earlier.sumMetric(name);
  }

  /** Returns how many terms of the controller the process has led. */
  public long countControllerTerms() {
    return (long) sumMetric("onelog_metadata_controller_terms_total");
  }

  /** Returns the increase per second since {@code earlier}, or since 0 after a restart. */
  public MetricValues computeRates(MetricValues earlier, double elapsedSeconds) {
    Map<String, Double> base = isSameProcess(earlier) ? earlier.values : Map.of();
    Map<String, Double> rates = new HashMap<>(values);
    rates.replaceAll((series, value) -> (value - base.getOrDefault(series, 0.0)) / elapsedSeconds);
    return new MetricValues(rates);
  }

  /** Returns the sum of each series. */
  public MetricValues add(MetricValues other) {
    Map<String, Double> sums = new HashMap<>(values);
    other.values.forEach((series, value) -> sums.merge(series, value, Double::sum));
    return new MetricValues(sums);
  }

  private static boolean hasName(String series, String name) {
    return series.equals(name) || series.startsWith(name + "{");
  }
}
