package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnreadReportsTest extends StateMachineTestBase {
  private static final ShardId OTHER_SHARD = new ShardId(SHARD.streamId(), 1);

  @Test
  void shouldCountEachShardOnceFromLastOffsetsOfRemovedGroup() {
    executeCommand(
        0,
        new Command.CommitOffsets("billing", -1, Map.of(SHARD, new CommittedOffset(40, -1, ""))));
    long earlierVersion = stateMachine.getMetadata().getVersion();
    executeCommand(0, new Command.DeleteGroup("billing"));
    long version = stateMachine.getMetadata().getVersion();

    assertThat(countShard(earlierVersion, SHARD, 0, 41)).isZero();
    assertThat(countShard(version, SHARD, 0, 42)).isEqualTo(2);
    assertThat(countShard(version, SHARD, 0, 42)).isZero();
    assertThat(stateMachine.getMetadata().getReaders().uncountedShardIds())
        .contains(OTHER_SHARD)
        .doesNotContain(SHARD);
    assertThat(countShard(version, OTHER_SHARD, 5, 8)).isEqualTo(3);

    assertThat(listRestoredRecords(UnreadTotal.Cause.GROUP_REMOVED))
        .containsExactly(new UnreadRecords("group billing", SHARD.streamId(), 5));
  }

  @Test
  void shouldCountRepeatedReportOnceAndKeepItForOneDay() {
    UnreadRecords records = new UnreadRecords("client charger", SHARD.streamId(), 7);
    for (long reportId : List.of(1L, 1L, 2L)) {
      executeCommand(0, new Command.ReportUnreadDeletions(reportId, List.of(records)));
    }
    assertThat(listRestoredRecords(UnreadTotal.Cause.RECORDS_DELETED))
        .containsExactly(records.plus(records));

    runningTimeMs += Duration.ofHours(25).toMillis();
    applyRecord(new ControllerRecord.ExpireGroups(1, true));

    assertThat(listRestoredRecords(UnreadTotal.Cause.RECORDS_DELETED)).isEmpty();
  }

  private long countShard(long version, ShardId shardId, long startOffset, long endOffset) {
    return executeCommand(
            0,
            new Command.CountRemovedGroups(
                version,
                List.of(new Command.ShardRange(shardId, startOffset, endOffset, List.of()))))
        .value();
  }

  private List<UnreadRecords> listRestoredRecords(UnreadTotal.Cause cause) {
    ControllerStateMachine restored = new ControllerStateMachine();
    restored.restoreSnapshot(stateMachine.captureSnapshot().get());
    return restored.getMetadata().getReaders().listUnreadRecords(cause);
  }
}
