package io.onelog.bench.compare;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The figures of one run, or of all runs of a system at one rate.
 *
 * @param cells the figures that were measured
 * @param gates of a run: {@code met}, {@code missed}, {@code audit} or {@code error}
 */
public record Row(
    String system, String workload, long rate, Map<Figure, Cell> cells, String gates) {
  /** Returns the row of a run whose {@code --json} file holds {@code report}. */
  static Row fromReport(String system, String workload, long rate, JsonNode report) {
    Map<Figure, Cell> cells = new EnumMap<>(Figure.class);
    for (Figure figure : Figure.values()) {
      figure.readValue(report).ifPresent(value -> cells.put(figure, new Cell(value, value)));
    }
    List<String> failedGates =
        report.path("failed_gates").valueStream().map(JsonNode::asText).toList();
    String failure = failedGates.contains("audit") ? "audit" : "missed";
    return new Row(system, workload, rate, cells, failedGates.isEmpty() ? "met" : failure);
  }

  /** Merges runs of one case. Its gates count those that met them, and name the other failures. */
  static Row merge(List<Row> runs) {
    Map<Figure, Cell> cells = new EnumMap<>(Figure.class);
    for (Figure figure : Figure.values()) {
      List<Cell> values =
          runs.stream()
              .filter(run -> run.cells.containsKey(figure))
              .map(run -> run.getCell(figure))
              .toList();
      if (!values.isEmpty()) {
        cells.put(figure, Cell.merge(figure, values));
      }
    }
    List<String> gates = runs.stream().map(Row::gates).toList();
    String failures =
        Stream.of("audit", "error")
            .filter(gates::contains)
            .map(name -> "," + name)
            .collect(joining());
    Row first = runs.getFirst();
    return new Row(
        first.system,
        first.workload,
        first.rate,
        cells,
        Collections.frequency(gates, "met") + "/" + runs.size() + failures);
  }

  public Cell getCell(Figure figure) {
    return requireNonNull(cells.get(figure));
  }
}
