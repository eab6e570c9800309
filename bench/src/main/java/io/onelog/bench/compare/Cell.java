package io.onelog.bench.compare;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.DoubleStream;

/** A figure over several runs. For one run, both components are its value. */
public record Cell(double median, double worst) {
  /** Parses {@code VALUE} or {@code MEDIAN/WORST}. */
  static Cell parse(String text) {
    String[] values = text.split("/", 2);
    return new Cell(Double.parseDouble(values[0]), Double.parseDouble(values[values.length - 1]));
  }

  /** Returns the median of the medians and the worst of {@code cells}, which must not be empty. */
  static Cell merge(Figure figure, List<Cell> cells) {
    double[] medians = cells.stream().mapToDouble(Cell::median).sorted().toArray();
    double[] worstValues = cells.stream().mapToDouble(Cell::worst).sorted().toArray();
    return new Cell(
        (medians[(medians.length - 1) / 2] + medians[medians.length / 2]) / 2,
        worstValues[figure.isHigherBetter() ? 0 : worstValues.length - 1]);
  }

  /** Keeps three decimals below 1, two below 10, and one below 100. */
  public static String formatNumber(double value) {
    int scale = (int) DoubleStream.of(1, 10, 100).filter(limit -> value < limit).count();
    return BigDecimal.valueOf(value)
        .setScale(scale, RoundingMode.HALF_UP)
        .stripTrailingZeros()
        .toPlainString();
  }
}
