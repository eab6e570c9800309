package io.onelog.server.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.SkippedRange;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.server.admin.QueryResult.NodeReport;
import io.onelog.server.admin.QueryResult.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterSnapshotTest {
  @Test
  void shouldCountAcrossGapWithoutLocalReplicaOnlyIfLeaderReportsIt() {
    ClusterMetadataBuilder builder = new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1);
    StreamInfo stream = requireNonNull(builder.build().getStream(1));
    ClusterMetadata restored =
        builder.putStream(stream.withGap(new OffsetGap(1, 100, false))).build();
    ClusterSnapshot snapshot = new ClusterSnapshot(0, true, DiskStatus.EMPTY, restored, Map.of());
    ReplicaReport leader =
        new ReplicaReport(
            new ShardId(1, 0),
            true,
            true,
            2,
            0,
            105,
            105,
            1,
            9,
            0,
            List.of(),
            0,
            0,
            null,
            List.of());

    assertThat(snapshot.countRecords(leader, 3, 105)).isNull();
    assertThat(snapshot.countRecords(leader, 100, 105)).isEqualTo(5);
    assertThat(snapshot.countRecords(leader, 200, 105)).isZero();

    ReplicaReport reporting =
        new ReplicaReport(
            new ShardId(1, 0),
            true,
            true,
            2,
            0,
            105,
            105,
            1,
            9,
            0,
            List.of(),
            0,
            0,
            null,
            List.of(new SkippedRange(10, 100)));
    assertThat(snapshot.countRecords(reporting, 3, 105)).isEqualTo(12);
  }

  @Test
  void shouldNotReportShardsThatPauseInTurnAsUnavailable() {
    ClusterMetadata metadata =
        new ClusterMetadataBuilder().addNodes(3).addStream(0, "s", "s/{key}", 2).build();
    ClusterSnapshot first = createSnapshotWithPausedShard(metadata, 0);
    assertThat(first.mayShowHandover()).isTrue();

    ClusterSnapshot unchanged = createSnapshotWithPausedShard(metadata, 0);
    unchanged.addWritableShardsOf(first);
    assertThat(unchanged.mayShowHandover()).isTrue();
    assertThat(Health.evaluateSnapshot(unchanged).problems())
        .extracting(Health.Problem::code)
        .contains("shards_unwritable");

    ClusterSnapshot nextStep = createSnapshotWithPausedShard(metadata, 1);
    nextStep.addWritableShardsOf(first);
    assertThat(nextStep.mayShowHandover()).isFalse();
    assertThat(Health.evaluateSnapshot(nextStep).problems())
        .extracting(Health.Problem::code)
        .doesNotContain("shards_unwritable");
  }

  private static ClusterSnapshot createSnapshotWithPausedShard(
      ClusterMetadata metadata, int pausedIndex) {
    List<ReplicaReport> replicas = new ArrayList<>();
    metadata.forEachShard(
        (shardId, _) ->
            replicas.add(
                new ReplicaReport(
                    shardId,
                    true,
                    shardId.index() != pausedIndex,
                    1,
                    0,
                    0,
                    0,
                    1,
                    1,
                    0,
                    List.of(),
                    0,
                    0,
                    null,
                    List.of())));
    NodeReport report = NodeReports.createReportWithReplicas(replicas);
    return new ClusterSnapshot(
        0, true, DiskStatus.EMPTY, metadata, Map.of(0, report, 1, report, 2, report));
  }
}
