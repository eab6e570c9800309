package io.onelog.server.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.server.admin.QueryResult.ReplicaReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterSnapshotTest {
  @Test
  void shouldNotCountAcrossGapWithoutLocalReplica() {
    ClusterMetadataBuilder builder = new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1);
    StreamInfo stream = requireNonNull(builder.build().getStream(1));
    ClusterMetadata restored =
        builder.putStream(stream.withGap(new OffsetGap(1, 100, false))).build();
    ClusterSnapshot snapshot = new ClusterSnapshot(0, true, DiskStatus.EMPTY, restored, Map.of());
    ReplicaReport leader =
        new ReplicaReport(
            new ShardId(1, 0), true, true, 2, 0, 105, 105, 1, 9, 0, List.of(), 0, 0, null);

    assertThat(snapshot.countRecords(leader, 3, 105)).isNull();
    assertThat(snapshot.countRecords(leader, 100, 105)).isEqualTo(5);
    assertThat(snapshot.countRecords(leader, 200, 105)).isZero();
  }
}
