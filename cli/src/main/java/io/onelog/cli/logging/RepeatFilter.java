package io.onelog.cli.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import io.onelog.security.AuditLog;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.event.KeyValuePair;

/**
 * Passes at most {@link #MAX_EVENTS_PER_WINDOW} events of one message template per window. The
 * template's next event that passes reports how many were left out, as {@code suppressed}. Every
 * event of the {@link ChangeLog} passes.
 */
final class RepeatFilter extends Filter<ILoggingEvent> {
  static final int MAX_EVENTS_PER_WINDOW = 20;
  static final long WINDOW_MS = 10_000;

  /** Libraries may put values into the template itself, so the table needs a bound. */
  static final int MAX_TEMPLATES = 1024;

  private static final class Window {
    long index;
    int passedCount;
    long suppressedCount;
  }

  private final Map<String, Window> windowsByTemplate = new HashMap<>();
  private final Window overflowWindow = new Window();

  @Override
  public synchronized FilterReply decide(ILoggingEvent event) {
    if (AuditLog.LOGGER_NAME.equals(event.getLoggerName())) {
      return FilterReply.NEUTRAL;
    }
    long windowIndex = event.getTimeStamp() / WINDOW_MS;
    Window window = getWindow(event.getMessage(), windowIndex);
    if (window.index != windowIndex) {
      window.index = windowIndex;
      window.passedCount = 0;
    }
    if (window.passedCount == MAX_EVENTS_PER_WINDOW) {
      window.suppressedCount++;
      return FilterReply.DENY;
    }
    window.passedCount++;
    if (window.suppressedCount > 0) {
      ((LoggingEvent) event)
          .addKeyValuePair(new KeyValuePair("suppressed", window.suppressedCount));
      window.suppressedCount = 0;
    }
    return FilterReply.NEUTRAL;
  }

  private Window getWindow(String template, long windowIndex) {
    if (windowsByTemplate.size() == MAX_TEMPLATES && !windowsByTemplate.containsKey(template)) {
      windowsByTemplate.values().removeIf(window -> window.index != windowIndex);
      if (windowsByTemplate.size() == MAX_TEMPLATES) {
        return overflowWindow;
      }
    }
    return windowsByTemplate.computeIfAbsent(template, _ -> new Window());
  }
}
