package io.onelog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.replication.RetentionHold;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionHealthTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final long HELD_BYTES = 900;
  private static final List<RetentionHold> HOLDS =
      List.of(
          new RetentionHold(SHARD, "client charger", 0, 9, HELD_BYTES),
          new RetentionHold(SHARD, "group billing", 4, 9, HELD_BYTES));

  @ParameterizedTest
  @CsvSource({"3600, HEALTHY, 0d 1h 0m", "3599, DEGRADED, 0d 0h 59m"})
  void shouldDegradeOnlyWhenHoldsEndangerDiskOfSomeReplica(
      long followerWritableBytes, Health.Status expectedSeverity, String expectedTime) {
    ClusterSnapshot snapshot =
        new ClusterSnapshot(
            0,
            true,
            DiskStatus.EMPTY,
            new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1).build(),
            Map.of(
                0,
                NodeReports.createReport(0, HOLDS, 1_000_000),
                1,
                NodeReports.createReport(0, List.of(), followerWritableBytes)));

    assertThat(new RetentionHealth(snapshot).listFindings())
        .singleElement()
        .satisfies(
            finding -> {
              assertThat(finding.severity()).isEqualTo(expectedSeverity);
              assertThat(finding.message())
                  .contains(
                      expectedTime,
                      "client charger in readings (9 records), group billing in readings (5 records)");
            });
  }
}
