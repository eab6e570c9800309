package io.onelog.bench.compare;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The text form of rows. A header names the figures of the rows that follow it. */
public final class RowTable {
  private static final List<String> KEY_COLUMNS = List.of("system", "workload", "rate");
  public static final String HEADER =
      Arrays.stream(Figure.values())
          .map(Figure::toString)
          .collect(joining(" ", String.join(" ", KEY_COLUMNS) + " ", " gates"));

  /** The columns of release 0.1.0, whose rows are recognized without a header by their length. */
  private static final List<Figure> RELEASE_FIGURES =
      Stream.of("acked/s", "per-cpu-s", "cores", "ack", "command", "consumer", "lag", "steal%")
          .map(Figure::parse)
          .toList();

  private RowTable() {}

  /** Parses rows of runs or of a summary, and skips all other lines. */
  public static List<Row> parseRows(List<String> lines) {
    List<Figure> figures = List.of(Figure.values());
    List<Row> rows = new ArrayList<>();
    for (String line : lines) {
      List<String> words = List.of(line.strip().split(" +", -1));
      if (words.size() <= KEY_COLUMNS.size() + 1) {
        continue;
      }
      List<String> columns = words.subList(KEY_COLUMNS.size(), words.size() - 1);
      if (words.subList(0, KEY_COLUMNS.size()).equals(KEY_COLUMNS)) {
        figures = columns.stream().map(Figure::parse).toList();
      } else if (words.get(2).matches("[0-9]+")
          && columns.stream().allMatch(column -> column.matches("-|[0-9./]+"))) {
        rows.add(
            new Row(
                words.get(0),
                words.get(1),
                Long.parseLong(words.get(2)),
                parseCells(figures, columns),
                words.getLast()));
      }
    }
    return rows;
  }

  /** Returns one row per workload, system and rate, in the order of their first runs. */
  public static List<Row> mergeRuns(List<Row> runs) {
    Map<String, List<Row>> runsByCase = new LinkedHashMap<>();
    for (Row run : runs) {
      runsByCase
          .computeIfAbsent(
              run.system() + " " + run.workload() + " " + run.rate(), _ -> new ArrayList<>())
          .add(run);
    }
    return runsByCase.values().stream().map(Row::merge).toList();
  }

  /** Returns aligned lines with {@code median/worst} of each figure of {@code runs}. */
  public static List<String> formatSummary(List<Row> runs) {
    List<List<String>> table = new ArrayList<>();
    table.add(List.of(HEADER.split(" ", -1)));
    for (Row row : mergeRuns(runs)) {
      table.add(
          listWords(
              row,
              cell -> Cell.formatNumber(cell.median()) + "/" + Cell.formatNumber(cell.worst())));
    }
    String format =
        IntStream.range(0, table.getFirst().size())
            .map(
                column ->
                    table.stream()
                        .mapToInt(words -> words.get(column).length())
                        .max()
                        .orElseThrow())
            .mapToObj(width -> "%-" + width + "s")
            .collect(joining(" "));
    return table.stream().map(words -> format.formatted(words.toArray()).stripTrailing()).toList();
  }

  static String formatRun(Row run) {
    return String.join(" ", listWords(run, cell -> Cell.formatNumber(cell.median())));
  }

  private static Map<Figure, Cell> parseCells(List<Figure> header, List<String> columns) {
    List<Figure> figures = columns.size() == header.size() ? header : RELEASE_FIGURES;
    if (columns.size() != figures.size()) {
      throw new IllegalArgumentException(
          "the values " + columns + " do not match the header " + header);
    }
    Map<Figure, Cell> cells = new EnumMap<>(Figure.class);
    for (int index = 0; index < columns.size(); index++) {
      if (!columns.get(index).equals("-")) {
        cells.put(figures.get(index), Cell.parse(columns.get(index)));
      }
    }
    return cells;
  }

  private static List<String> listWords(Row row, Function<Cell, String> cellFormat) {
    List<String> words =
        new ArrayList<>(List.of(row.system(), row.workload(), Long.toString(row.rate())));
    for (Figure figure : Figure.values()) {
      words.add(row.cells().containsKey(figure) ? cellFormat.apply(row.getCell(figure)) : "-");
    }
    words.add(row.gates());
    return words;
  }
}
