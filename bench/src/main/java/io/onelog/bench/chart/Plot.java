package io.onelog.bench.chart;

import static java.util.stream.Collectors.joining;

import io.onelog.bench.compare.Cell;
import java.util.List;

/** A pair of axes in an {@link SvgDocument}, with its series and their legend. */
final class Plot {
  static final int LEFT = 70;
  private static final int RIGHT = 600;
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000");

  private final SvgDocument document;
  private final int top;
  private final int bottom;
  private final Axis horizontalAxis;
  private final Axis verticalAxis;
  private int seriesCount;

  record Point(double x, double y) {}

  /** A dot at {@code median}, with a bar along each axis to {@code worst}. */
  record Marker(Point median, Point worst, String label) {}

  /** Draws the grid between the pixel rows {@code top} and {@code bottom}. */
  Plot(SvgDocument document, int top, int bottom, Axis horizontalAxis, Axis verticalAxis) {
    this.document = document;
    this.top = top;
    this.bottom = bottom;
    this.horizontalAxis = horizontalAxis;
    this.verticalAxis = verticalAxis;
    for (double tick : verticalAxis.ticks()) {
      document.addMarkup(
          "<path stroke='#ddd' d='M%d %dH%d'/>".formatted(LEFT, scaleY(tick), RIGHT));
      document.addText(LEFT - 8, scaleY(tick) + 4, "end", Cell.formatNumber(tick));
    }
    for (double tick : horizontalAxis.ticks()) {
      document.addMarkup(
          "<path stroke='#ddd' d='M%d %dV%d'/>".formatted(scaleX(tick), top, bottom));
      document.addText(scaleX(tick), bottom + 16L, "middle", Cell.formatNumber(tick));
    }
  }

  void drawVerticalCaption(String caption) {
    document.addText(LEFT, top - 10L, "start", caption);
  }

  void drawHorizontalCaption(String caption) {
    document.addText((LEFT + RIGHT) / 2, bottom + 37L, "middle", caption);
  }

  void drawSeries(String name, List<Point> points, List<Marker> markers) {
    document.addMarkup(
        "<g fill='%s' color='%<s'>".formatted(COLORS.get(seriesCount % COLORS.size())));
    String coordinates =
        points.stream()
            .map(point -> scaleX(point.x()) + "," + scaleY(point.y()))
            .collect(joining(" "));
    document.addMarkup(
        "<polyline fill='none' stroke='currentColor' stroke-width='1.5' points='%s'/>"
            .formatted(coordinates));
    markers.forEach(this::drawMarker);
    document.addText(RIGHT + 15, top + 12 + 18L * seriesCount++, "start", name);
    document.addMarkup("</g>");
  }

  private void drawMarker(Marker marker) {
    long x = scaleX(marker.median().x());
    long y = scaleY(marker.median().y());
    document.addMarkup("<circle cx='%d' cy='%d' r='3.5'/>".formatted(x, y));
    document.addMarkup(
        "<path stroke='currentColor' d='M%1$d %2$dH%3$dm0-3v6M%1$d %2$dV%4$dm-3 0h6'/>"
            .formatted(x, y, scaleX(marker.worst().x()), scaleY(marker.worst().y())));
    if (!marker.label().isEmpty()) {
      document.addText(x, y + 17, "middle", marker.label());
    }
  }

  private long scaleX(double value) {
    return Math.round(LEFT + (RIGHT - LEFT) * horizontalAxis.computeFraction(value));
  }

  private long scaleY(double value) {
    return Math.round(bottom - (bottom - top) * verticalAxis.computeFraction(value));
  }
}
