package io.onelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.bench.audit.AuditResult;
import io.onelog.bench.audit.Finding;
import io.onelog.bench.audit.FindingKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The demo's last line follows from the audit alone. */
class DemoCommandTest {
  @Test
  void shouldReportThatPromisesHeldAfterCleanAudit() {
    assertThat(DemoCommand.formatVerdict(createAudit(List.of())))
        .startsWith("The promises held")
        .contains("75,000 readings and 3,000 commands");
  }

  @Test
  void shouldNameEachKindOfFindingOnce() {
    List<Finding> findings =
        List.of(
            new Finding("group-0", FindingKind.LOST, 2, "device 7"),
            new Finding("group-1", FindingKind.LOST, 2, "device 7"));

    assertThat(DemoCommand.formatVerdict(createAudit(findings)))
        .isEqualTo("A promise was BROKEN: the audit found [LOST]");
  }

  private static AuditResult createAudit(List<Finding> findings) {
    return new AuditResult(
        new AuditResult.Totals(75_000, 75_000),
        new AuditResult.Totals(3_000, 3_000),
        0,
        List.of(),
        findings);
  }
}
