package io.onelog.bench.chart;

import java.util.ArrayList;
import java.util.List;

/** An image under construction. Coordinates are pixels from the top left corner. */
final class SvgDocument {
  private static final int WIDTH = 780;

  private final List<String> lines = new ArrayList<>();

  SvgDocument(int height) {
    addMarkup(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>"
            .formatted(WIDTH, height));
    addMarkup("<rect width='%d' height='%d' fill='white'/>".formatted(WIDTH, height));
  }

  void addMarkup(String markup) {
    lines.add(markup);
  }

  /** {@code anchor} is start, middle or end. */
  void addText(long x, long y, String anchor, String text) {
    String escapedText = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    addMarkup(
        "<text x='%d' y='%d' text-anchor='%s'>%s</text>".formatted(x, y, anchor, escapedText));
  }

  String formatDocument() {
    return String.join("\n", lines) + "\n</svg>";
  }
}
