package io.onelog.bench.chart;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.bench.metrics.Usage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/** The rates, latencies and broker usage of each second of one run. */
public final class TimelineChart {
  private static final int PANEL_HEIGHT = 130;
  private static final int MAX_POINTS = 360;

  private final SvgDocument document = new SvgDocument(590);
  private final List<JsonNode> seconds;

  /** The sum of the values at the JSON {@code pointers} of each second, divided by {@code unit}. */
  private record Series(String name, double unit, List<String> pointers) {
    Series(String name, double unit, String pointer) {
      this(name, unit, List.of(pointer));
    }

    double readValue(JsonNode second) {
      return pointers.stream().mapToDouble(pointer -> second.at(pointer).asDouble()).sum() / unit;
    }
  }

  private TimelineChart(List<JsonNode> seconds) {
    this.seconds = seconds;
  }

  /** Draws the warm-up and the measurement of the JSON {@code report}. */
  public static String drawTimeline(JsonNode report, String title) {
    JsonNode workload = report.at("/plan/workload");
    long secondCount =
        workload.path("warmup_seconds").asLong() + workload.path("duration_seconds").asLong();
    TimelineChart chart =
        new TimelineChart(report.path("timeline").valueStream().limit(secondCount).toList());
    if (chart.seconds.isEmpty()) {
      throw new IllegalArgumentException("the report has no timeline");
    }
    chart.document.addText(Plot.LEFT, 22, "start", title);
    chart.drawPanel(
        55,
        "Per second; readings and connects in thousands",
        false,
        new Series("readings acknowledged", 1e3, "/counts/readings_acknowledged"),
        new Series("connects", 1e3, "/counts/connects"),
        new Series("MB scanned", 1e6, "/counts/bytes_scanned"));
    chart.drawPanel(
        235,
        "p99 of each second, ms",
        true,
        new Series("acknowledgment", 1, "/latencies/acknowledgment/p99_ms"),
        new Series("command", 1, "/latencies/command/p99_ms"),
        new Series("ack, connected devices", 1, "/latencies/connected_acknowledgment/p99_ms"),
        new Series("generator lag", 1, "/latencies/generator_lag/p99_ms"));
    Plot lastPlot =
        chart.drawPanel(
            415,
            "All Onelog processes",
            false,
            new Series(
                "cores",
                Usage.TICKS_PER_SECOND,
                List.of("/usage/user_ticks", "/usage/system_ticks")),
            new Series("GiB resident", 1 << 30, "/usage/resident_bytes"));
    lastPlot.drawHorizontalCaption("seconds, warm-up included");
    return chart.document.formatDocument();
  }

  private Plot drawPanel(int top, String caption, boolean isLatency, Series... allSeries) {
    Map<String, List<Plot.Point>> pointsByName = new LinkedHashMap<>();
    for (Series series : allSeries) {
      pointsByName.put(series.name(), computePoints(series, isLatency));
    }
    pointsByName.values().removeIf(points -> points.stream().allMatch(point -> point.y() == 0));
    double max =
        pointsByName.values().stream()
            .flatMap(List::stream)
            .mapToDouble(Plot.Point::y)
            .max()
            .orElse(0);
    Axis verticalAxis =
        isLatency ? Axis.createLogarithmic(1, Math.max(max, 100)) : Axis.createLinear(max, 4);
    Plot plot =
        new Plot(
            document, top, top + PANEL_HEIGHT, Axis.createLinear(seconds.size(), 12), verticalAxis);
    plot.drawVerticalCaption(caption);
    pointsByName.forEach((name, points) -> plot.drawSeries(name, points, List.of()));
    return plot;
  }

  /** A point of a long run has the highest latency of its seconds, or the mean of another value. */
  private List<Plot.Point> computePoints(Series series, boolean isLatency) {
    int secondsPerPoint = Math.ceilDiv(seconds.size(), MAX_POINTS);
    List<Plot.Point> points = new ArrayList<>();
    for (int start = 0; start < seconds.size(); start += secondsPerPoint) {
      int end = Math.min(start + secondsPerPoint, seconds.size());
      DoubleStream values = seconds.subList(start, end).stream().mapToDouble(series::readValue);
      points.add(new Plot.Point(end, (isLatency ? values.max() : values.average()).orElseThrow()));
    }
    return points;
  }
}
