package io.onelog.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.spi.FilterReply;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.security.AuditLog;
import io.onelog.server.config.LogConfig.Format;
import java.io.IOException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoggingTest {
  private static final String CLIENT_ID = "a\n\"b\u001b[2J";

  private final LoggerContext context = new LoggerContext();
  private final RepeatFilter filter = new RepeatFilter();

  LoggingTest() {
    context.setMDCAdapter(new LogbackMDCAdapter());
  }

  @Test
  void shouldLimitRepeatsOfOneTemplateAndReportThemInNextWindow() {
    assertThat(countPassed(300_000, _ -> "Refused {}")).isEqualTo(20);
    assertThat(countPassed(1, _ -> "Closed {}")).isEqualTo(1);

    LoggingEvent next = createEvent("Refused {}", RepeatFilter.WINDOW_MS);
    assertThat(filter.decide(next)).isEqualTo(FilterReply.NEUTRAL);
    assertThat(encodeEvent(next, Format.TEXT)).endsWith(" suppressed=299980\n");
  }

  @Test
  void shouldLimitEventsWhoseTemplatesAllDiffer() {
    assertThat(countPassed(5000, index -> "Refused " + index))
        .isEqualTo(RepeatFilter.MAX_TEMPLATES + RepeatFilter.MAX_EVENTS_PER_WINDOW);
  }

  @Test
  void shouldPassEveryAdministrativeChange() {
    LoggingEvent event = createEvent("User {}", 0);
    event.setLoggerName(AuditLog.LOGGER_NAME);

    assertThat(IntStream.range(0, 100).mapToObj(_ -> filter.decide(event)))
        .containsOnly(FilterReply.NEUTRAL);
  }

  @Test
  void shouldKeepClientTextOnOneLine() throws IOException {
    LoggingEvent event = createEvent("Refused {}", 0);
    assertThat(encodeEvent(event, Format.TEXT)).endsWith("WARN Gateway - Refused a?\"b?[2J\n");

    String line = encodeEvent(event, Format.JSON);
    JsonNode object = new ObjectMapper().readTree(line);
    assertThat(line).hasLineCount(1);
    assertThat(object.get("message").asText()).isEqualTo("Refused {}");
    assertThat(object.get("arguments").get(0).asText()).isEqualTo(CLIENT_ID);
    assertThat(object.get("formattedMessage").asText()).isEqualTo("Refused " + CLIENT_ID);
  }

  private long countPassed(int eventCount, IntFunction<String> templates) {
    return IntStream.range(0, eventCount)
        .filter(index -> filter.decide(createEvent(templates.apply(index), 0)) != FilterReply.DENY)
        .count();
  }

  private LoggingEvent createEvent(String template, long timestampMs) {
    LoggingEvent event =
        new LoggingEvent(
            "",
            context.getLogger("io.onelog.Gateway"),
            Level.WARN,
            template,
            null,
            new Object[] {CLIENT_ID});
    event.setTimeStamp(timestampMs);
    return event;
  }

  private String encodeEvent(LoggingEvent event, Format format) {
    return new String(LogConfigurator.createEncoder(context, format).encode(event), UTF_8);
  }
}
