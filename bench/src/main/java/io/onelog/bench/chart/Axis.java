package io.onelog.bench.chart;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Maps values to the range 0 to 1, between the first and the last of its {@code ticks}. */
record Axis(List<Double> ticks, boolean isLogarithmic) {
  /**
   * Returns an axis from 0 to at least {@code max}, whose step is 1, 2 or 5 times a power of ten.
   */
  static Axis createLinear(double max, int maxStepCount) {
    double minStep = (max > 0 ? max : 1) / maxStepCount;
    double unit = Math.pow(10, Math.floor(Math.log10(minStep)));
    double step =
        DoubleStream.of(unit, 2 * unit, 5 * unit)
            .filter(value -> value >= minStep)
            .findFirst()
            .orElse(10 * unit);
    int stepCount = Math.max(1, (int) Math.ceil(max / step));
    return new Axis(
        IntStream.rangeClosed(0, stepCount).mapToObj(index -> index * step).toList(), false);
  }

  /** Returns the powers of ten that enclose the positive values {@code min} and {@code max}. */
  static Axis createLogarithmic(double min, double max) {
    int firstExponent = (int) Math.floor(Math.log10(min));
    int lastExponent = Math.max(firstExponent + 1, (int) Math.ceil(Math.log10(max)));
    return new Axis(
        IntStream.rangeClosed(firstExponent, lastExponent)
            .mapToObj(exponent -> Math.pow(10, exponent))
            .toList(),
        true);
  }

  /** A value below the first tick gives 0. */
  double computeFraction(double value) {
    double first = ticks.getFirst();
    return isLogarithmic
        ? Math.log(Math.max(value, first) / first) / Math.log(ticks.getLast() / first)
        : value / ticks.getLast();
  }
}
