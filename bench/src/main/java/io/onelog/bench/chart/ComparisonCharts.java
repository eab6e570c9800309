package io.onelog.bench.chart;

import io.onelog.bench.compare.Cell;
import io.onelog.bench.compare.Figure;
import io.onelog.bench.compare.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Charts of the merged rows of a comparison. */
public final class ComparisonCharts {
  private static final double MIN_LATENCY_MS = 0.01;

  private ComparisonCharts() {}

  /** Draws one line per system and workload, with p99 on a logarithmic axis. */
  public static String drawLatencyAgainstRate(List<Row> rows, Figure latency) {
    Map<String, List<Plot.Marker>> series = new TreeMap<>();
    double minMs = Double.MAX_VALUE;
    for (Row row : selectRows(rows, List.of(latency))) {
      Cell p99 = row.getCell(latency);
      minMs = Math.min(minMs, Math.max(MIN_LATENCY_MS, p99.median()));
      series
          .computeIfAbsent(row.system() + ", " + row.workload(), _ -> new ArrayList<>())
          .add(
              new Plot.Marker(
                  new Plot.Point((double) row.rate(), p99.median()),
                  new Plot.Point((double) row.rate(), p99.worst()),
                  ""));
    }
    Axis verticalAxis =
        Axis.createLogarithmic(minMs, Math.max(minMs, findMaximum(series, Plot.Point::y)));
    return drawChart(series, "offered readings/s", latency + " p99 in ms", verticalAxis);
  }

  /**
   * Draws one line per build, workload and rate, through the rows whose system is {@code
   * BUILD@SETTING}. Longer batches move a point along its line, and less work lowers the line.
   */
  public static String drawCpuAgainstLatency(List<Row> rows, Figure latency) {
    Map<String, List<Plot.Marker>> series = new TreeMap<>();
    for (Row row : selectRows(rows, List.of(latency, Figure.CPU_MICROS))) {
      Cell p99 = row.getCell(latency);
      Cell cpu = row.getCell(Figure.CPU_MICROS);
      String[] names = (row.system() + "@").split("@", -1);
      series
          .computeIfAbsent(
              names[0] + ", " + row.workload() + " " + row.rate(), _ -> new ArrayList<>())
          .add(
              new Plot.Marker(
                  new Plot.Point(p99.median(), cpu.median()),
                  new Plot.Point(p99.worst(), cpu.worst()),
                  names[1]));
    }
    Axis verticalAxis = Axis.createLinear(findMaximum(series, Plot.Point::y), 8);
    return drawChart(
        series, latency + " p99 in ms", "broker CPU microseconds per reading", verticalAxis);
  }

  private static List<Row> selectRows(List<Row> rows, List<Figure> figures) {
    List<Row> selectedRows =
        rows.stream().filter(row -> row.cells().keySet().containsAll(figures)).toList();
    if (selectedRows.isEmpty()) {
      throw new IllegalArgumentException("no row has the figures " + figures);
    }
    return selectedRows;
  }

  private static double findMaximum(
      Map<String, List<Plot.Marker>> series, ToDoubleFunction<Plot.Point> coordinate) {
    return series.values().stream()
        .flatMap(List::stream)
        .map(Plot.Marker::worst)
        .mapToDouble(coordinate)
        .max()
        .orElseThrow();
  }

  private static String drawChart(
      Map<String, List<Plot.Marker>> series,
      String horizontalCaption,
      String verticalCaption,
      Axis verticalAxis) {
    SvgDocument document = new SvgDocument(420);
    Plot plot =
        new Plot(
            document,
            40,
            370,
            Axis.createLinear(findMaximum(series, Plot.Point::x), 8),
            verticalAxis);
    plot.drawHorizontalCaption(horizontalCaption);
    plot.drawVerticalCaption(verticalCaption + ": median of runs, with a bar to the worst");
    series.forEach(
        (name, markers) ->
            plot.drawSeries(
                name,
                markers.stream()
                    .map(Plot.Marker::median)
                    .sorted(Comparator.comparingDouble(Plot.Point::x))
                    .toList(),
                markers));
    return document.formatDocument();
  }
}
