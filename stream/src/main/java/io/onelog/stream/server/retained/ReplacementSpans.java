package io.onelog.stream.server.retained;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Where a shard's log has {@link Replacement}s, and how far back their earlier messages lie. There
 * is about one span per segment.
 */
public final class ReplacementSpans {
  /**
   * The replacements of a span are below {@code endOffset}, and need the log from {@code
   * startOffset} on.
   */
  record Span(long startOffset, long endOffset) {}

  /** In ascending order of their end offsets. */
  private final ArrayDeque<Span> spans = new ArrayDeque<>(0);

  ReplacementSpans() {}

  /** Returns the offset after the last record that has replaced or deleted a message. */
  public long getEndOffset() {
    return spans.isEmpty() ? 0 : spans.getLast().endOffset();
  }

  /**
   * Returns the least position from which no reader needs an entry below {@code logStartOffset}.
   */
  public long findRequiredReadOffset(long logStartOffset) {
    return spans.stream()
        .filter(span -> span.startOffset() < logStartOffset)
        .mapToLong(Span::endOffset)
        .reduce(logStartOffset, Math::max);
  }

  /** Returns the first offset that a reader at {@code readOffset} may need. */
  public long findFirstNeededOffset(long readOffset) {
    return spans.stream()
        .filter(span -> span.endOffset() > readOffset)
        .mapToLong(Span::startOffset)
        .reduce(readOffset, Math::min);
  }

  void addSpan(Span added, long logStartOffset) {
    while (!spans.isEmpty() && spans.getFirst().endOffset() <= logStartOffset) {
      spans.removeFirst();
    }
    if (!spans.isEmpty() && spans.getLast().startOffset() == added.startOffset()) {
      spans.removeLast();
    }
    spans.addLast(added);
  }

  List<Span> listSpans() {
    return List.copyOf(spans);
  }
}
