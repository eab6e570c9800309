package io.onelog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.clock.ClockReport;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.replication.RetentionHold;
import io.onelog.server.admin.LoadSample;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.RetentionReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionHealthTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final long MIN_FREE_BYTES = 500;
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
                createReport(HOLDS, 1_000_000),
                1,
                createReport(List.of(), followerWritableBytes)));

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

  private static QueryResult.NodeReport createReport(
      List<RetentionHold> holds, long writableBytes) {
    LoadSample load =
        new LoadSample(
            "",
            0,
            0,
            0,
            MIN_FREE_BYTES + writableBytes,
            false,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of());
    return new QueryResult.NodeReport(
        true,
        false,
        DiskStatus.EMPTY,
        RecordCodec.of(ClockReport.class).decode(new byte[64]),
        List.of(),
        new RetentionReport(holds, List.of(), List.of(), List.of(), 1, MIN_FREE_BYTES),
        load);
  }
}
