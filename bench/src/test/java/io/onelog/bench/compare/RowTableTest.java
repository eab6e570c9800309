package io.onelog.bench.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RowTableTest {
  @Test
  void shouldReportMedianAndWorstAndCountFailedRuns() {
    List<Row> runs =
        parse(
            """
        system workload rate per-cpu-s ack command gates
        Commit 1bf9537, in the order of the runs:
        new dense 100 30 5 - met
        old dense 100 10 1 2 audit
        new dense 100 20 70 - missed
        new dense 100 - - - error
        new dense 100 25 6 - met
        """);

    List<Row> rows = RowTable.mergeRuns(runs);

    assertThat(rows).extracting(Row::gates).containsExactly("2/4,error", "0/1,audit");
    assertThat(rows.getFirst().cells())
        .isEqualTo(
            Map.of(
                Figure.READINGS_PER_CPU_SECOND,
                new Cell(25, 20),
                Figure.ACKNOWLEDGMENT,
                new Cell(6, 70)));
    assertThat(RowTable.parseRows(RowTable.formatSummary(runs))).isEqualTo(rows);
  }

  @Test
  void shouldFormatOnlyMeasuredFiguresOfReport() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                """
        {"failed_gates": ["audit", "command"],
         "throughput": {"readings_per_second": 99999.6, "readings_per_cpu_second": 30000},
         "latencies": {"acknowledgment": {"count": 5, "p99_ms": 8.383}, "command": {"count": 0}}}
        """);

    assertThat(RowTable.formatRun(Row.fromReport("new", "dense", 100_000, report)))
        .isEqualTo("new dense 100000 100000 30000 33.3 - - - - - - - - 8.38 - - - - audit");
  }

  @Test
  void shouldRejectRowThatDoesNotMatchItsHeader() {
    assertThatThrownBy(() -> parse("new dense 100 30 5 met"))
        .hasMessageContaining("do not match the header");
  }

  private static List<Row> parse(String text) {
    return RowTable.parseRows(text.lines().toList());
  }
}
