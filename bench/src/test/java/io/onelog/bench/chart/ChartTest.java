package io.onelog.bench.chart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.compare.Figure;
import io.onelog.bench.compare.Row;
import io.onelog.bench.compare.RowTable;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChartTest {
  private final List<Row> rows =
      RowTable.parseRows(
          List.of(
              "system workload rate us ack gates",
              "new@8ms dense 100 20 40 1/1",
              "new@1ms dense 100 30/40 20 1/1",
              "<old> dense 100 40 10 1/1"));

  @Test
  void shouldJoinSettingsOfOneBuildInOrderOfLatency() {
    assertThat(ComparisonCharts.drawCpuAgainstLatency(rows, Figure.ACKNOWLEDGMENT))
        .contains(
            "points='335,123 600,205'", ">8ms<", ">new, dense 100<", ">&lt;old&gt;, dense 100<");
  }

  @Test
  void shouldRejectFigureThatNoRowHas() {
    assertThatThrownBy(() -> ComparisonCharts.drawLatencyAgainstRate(rows, Figure.COMMAND))
        .hasMessage("no row has the figures [command]");
  }

  @Test
  void shouldOmitDrainAndEmptySeriesFromTimeline() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                """
        {"plan": {"workload": {"warmup_seconds": 1, "duration_seconds": 1}},
         "timeline": [{"usage": {"user_ticks": 100}}, {"usage": {"user_ticks": 150, "system_ticks": 50}},
                      {"usage": {"resident_bytes": 1}}]}
        """);

    assertThat(TimelineChart.drawTimeline(report, "Run"))
        .contains("points='335,480 600,415'")
        .doesNotContain("GiB resident");
  }
}
