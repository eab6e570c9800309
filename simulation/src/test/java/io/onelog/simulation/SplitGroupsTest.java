package io.onelog.simulation;

import static io.onelog.simulation.SplitScenario.CHILD;
import static io.onelog.simulation.SplitScenario.MOVED_TOPIC;
import static io.onelog.simulation.SplitScenario.PARENT;
import static io.onelog.simulation.SplitScenario.STREAM_NAME;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** What consumer groups see of a split with the default settings. */
class SplitGroupsTest extends SplitGroupsFixture {
  private static final String OTHER_GROUP_ID = "other";

  SplitGroupsTest() {
    super(Map.of());
  }

  @Test
  void shouldReportEarliestOffsetBelowCommittedOneUntilGroupReplacesIt() {
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);
    long earliestOffset = kafka.readStartOffset(CHILD);

    assertThat(earliestOffset).isLessThanOrEqualTo(waitingOffset);
    assertThat(canFetchChild(waitingOffset)).isFalse();
    assertThat(canFetchChild(earliestOffset)).as("a consumer from the start").isTrue();
    assertThat(canFetchChild(BASE_OFFSET - 1)).as("a consumer of the last records").isTrue();

    kafka.commitOffset(PARENT, RECORD_COUNT);
    assertThat(kafka.readStartOffset(CHILD)).isLessThanOrEqualTo(waitingOffset);
    kafka.commitOffset(CHILD, BASE_OFFSET + 1);
    assertThat(kafka.readStartOffset(CHILD)).isEqualTo(BASE_OFFSET);
  }

  @Test
  void shouldMoveOldConsumerFromEarliestOffsetToEndOfEmptyChild() {
    kafka.commitOffset(PARENT, 0);
    kafka.addPartitions(STREAM_NAME, 2);
    scenario.simulation.recover();
    long earliestOffset = kafka.readStartOffset(CHILD);

    var batches = fetchChildInOldVersion(earliestOffset);
    assertThat(batches)
        .as("records that nobody wrote")
        .allMatch(batch -> !batch.iterator().hasNext());
    expectFailure("split-empty-child-never-ends", () -> assertThat(batches).isNotEmpty());
    assertThat(fetchChildInOldVersion(kafka.readCommittedOffset(CHILD) - 1))
        .as("batches that would advance Sarama to the waiting offset")
        .isEmpty();
  }

  @Test
  void shouldEndWaitAtResetToEarliestOffset() {
    kafka.commitOffset(PARENT, 0);
    splitStream();

    kafka.commitOffset(CHILD, kafka.readStartOffset(CHILD));

    assertThat(kafka.readCommittedOffset(CHILD)).isEqualTo(BASE_OFFSET);
  }

  @Test
  void shouldHoldCopyOfGroupByItsOwnProgress() {
    commitInOtherGroup(PARENT, 0);
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long copiedOffset = kafka.readCommittedOffset(CHILD);
    kafka.deleteGroup();
    commitInOtherGroup(CHILD, copiedOffset);

    kafka.commitOffset(PARENT, 0);
    kafka.commitOffset(CHILD, copiedOffset);
    long waitingOffset = kafka.readCommittedOffset(CHILD);

    assertThat(kafka.readStartOffset(CHILD)).isLessThanOrEqualTo(waitingOffset);
    assertThat(canFetchChild(waitingOffset)).isFalse();
    kafka.commitOffset(PARENT, RECORD_COUNT);
    assertThat(canFetchChild(waitingOffset)).isTrue();
    assertThat(canFetchChild(copiedOffset)).isFalse();
  }

  @Test
  void shouldHoldEachOfTwoGroupsWhoseCommitsHaveEqualWaitingOffset() {
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);
    commitInOtherGroup(PARENT, 0);
    commitInOtherGroup(CHILD, waitingOffset);

    kafka.commitOffset(PARENT, RECORD_COUNT);
    assertThat(canFetchChild(waitingOffset)).isTrue();

    kafka.commitOffset(PARENT, 0);
    commitInOtherGroup(PARENT, RECORD_COUNT);
    assertThat(canFetchChild(waitingOffset)).isFalse();
  }

  @Test
  void shouldNotHoldGroupForDeletedRecords() {
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);

    kafka.deleteRecords(STREAM_NAME, RECORD_COUNT);

    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(3))).isTrue();
  }

  @Test
  void shouldHoldGroupWithDeletedOffsetOnlyUntilItsClientHasHadTimeToCommit() {
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);

    kafka.deleteRecords(STREAM_NAME, 1);

    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(15))).isFalse();
    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(10))).isTrue();
    kafka.commitOffset(PARENT, 1);
    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(25))).isFalse();
  }

  @Test
  void shouldHoldGroupWithDeletedOffsetThatIsSlowToCommit() {
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);
    kafka.deleteRecords(STREAM_NAME, 1);

    boolean canFetch = canFetchChildWithin(waitingOffset, Duration.ofSeconds(30));

    expectFailure("deleted-offset-ends-parent-wait", () -> assertThat(canFetch).isFalse());
  }

  @Test
  void shouldHoldGroupWithoutCommitInParentForAnyTime() {
    kafka.commitOffset(PARENT, 0);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);

    // One fetch in 9 s counts as fetching without a pause.
    for (int count = 0; count < 70; count++) {
      assertThat(canFetchChild(waitingOffset)).isFalse();
      scenario.simulator.runFor(Duration.ofSeconds(8));
    }

    kafka.commitOffset(PARENT, RECORD_COUNT);
    assertThat(canFetchChild(waitingOffset)).isTrue();
  }

  @Test
  void shouldNotPassExpiredWaitForDeletedOffsetToNextReset() {
    splitStream();
    kafka.deleteRecords(STREAM_NAME, 1);

    assertSecondResetWaitsAgain();
  }

  @Test
  void shouldGiveNoLeaderHintThatReplacesMetadataRefresh() {
    int leaderEpoch =
        scenario.cluster.getMetadata().getShard(scenario.cluster.getShardId(PARENT)).leaderEpoch();
    splitStream();

    FetchResponseData.PartitionData result = kafka.fetchInEpoch(PARENT, leaderEpoch);

    assertThat(result.errorCode()).isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
    assertThat(result.currentLeader().leaderId()).isEqualTo(-1);
  }

  @Test
  void shouldDisconnectLeaderAndRebalanceAgainWhileChildrenAreUnassigned() {
    kafka.commitOffset(PARENT, 0);
    JoinGroupResponseData joined = kafka.joinGroup();
    kafka.syncGroup(joined, List.of(PARENT));
    kafka.addPartitions(STREAM_NAME, 2);
    awaitRebalance(joined);
    joined = kafka.rejoinGroup(joined);
    kafka.syncGroup(joined, List.of(PARENT));
    scenario.simulator.runFor(Duration.ofSeconds(1));

    assertThat(kafka.isHeartbeatAnswered(joined)).isFalse();
    awaitRebalance(joined);

    joined = kafka.rejoinGroup(joined);
    kafka.syncGroup(joined, List.of(PARENT, CHILD));
    for (int count = 0; count < 5; count++) {
      scenario.simulator.runFor(Duration.ofSeconds(1));
      assertThat(kafka.sendHeartbeat(joined)).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void shouldHoldGroupThatReplaysFromEarliestOffsets() {
    splitStream();
    kafka.commitOffset(PARENT, kafka.readStartOffset(PARENT));
    kafka.commitOffset(CHILD, kafka.readStartOffset(CHILD));

    assertChildIsHeldUntilParentIsCommitted();
  }

  @Test
  void shouldHoldGroupThatReplaysChildWhoseFirstRecordIsDeleted() {
    splitStream();
    scenario.publishMessage(MOVED_TOPIC, "newest", false);
    kafka.deleteRecords(CHILD, BASE_OFFSET + 1);

    kafka.commitOffsets(Map.of(PARENT, 0L, CHILD, kafka.readStartOffset(CHILD)));

    boolean canFetch = canFetchChild(kafka.readCommittedOffset(CHILD));
    expectFailure("truncated-child-precedes-parent", () -> assertThat(canFetch).isFalse());
  }

  @Test
  void shouldHoldGroupAgainAfterEachResetOfParentAndChild() {
    splitStream();
    kafka.commitOffsets(Map.of(PARENT, (long) RECORD_COUNT, CHILD, BASE_OFFSET));
    assertThat(kafka.readStartOffset(CHILD))
        .as("after a reset to the split")
        .isEqualTo(BASE_OFFSET);

    for (long childOffset : new long[] {BASE_OFFSET, 0}) {
      // The second request is a client's retry.
      kafka.commitOffsets(Map.of(PARENT, 1L, CHILD, childOffset));
      kafka.commitOffsets(Map.of(PARENT, 1L, CHILD, childOffset));

      assertChildIsHeldUntilParentIsCommitted();
      kafka.commitOffset(CHILD, BASE_OFFSET + 1);
    }
  }

  @Test
  void shouldKeepResetThatSkipsRecordsOfChild() {
    splitStream();

    kafka.commitOffsets(Map.of(PARENT, 0L, CHILD, BASE_OFFSET + 1));

    assertThat(kafka.readCommittedOffset(CHILD)).isEqualTo(BASE_OFFSET + 1);
  }

  @Test
  void shouldHoldGroupWithoutOffsetsThatStartsAtEarliestOnes() {
    splitStream();
    kafka.syncGroup(kafka.joinGroup(), List.of(PARENT, CHILD));
    long committedOffset = kafka.readCommittedOffset(CHILD);

    boolean canFetch =
        canFetchChild(committedOffset < 0 ? kafka.readStartOffset(CHILD) : committedOffset);

    expectFailure("split-reorders-for-replay", () -> assertThat(canFetch).isFalse());
  }

  private void assertChildIsHeldUntilParentIsCommitted() {
    long waitingOffset = kafka.readCommittedOffset(CHILD);
    assertThat(canFetchChild(waitingOffset)).isFalse();
    assertThat(kafka.readStartOffset(CHILD)).isLessThan(waitingOffset);
    assertThat(canFetchChild(BASE_OFFSET - 1)).as("a consumer of the last records").isTrue();
    kafka.commitOffset(PARENT, RECORD_COUNT);
    assertThat(canFetchChild(waitingOffset)).isTrue();
  }

  private List<RecordBatch> fetchChildInOldVersion(long offset) {
    FetchResponseData.PartitionData result =
        kafka.fetchInVersion(CHILD, offset, IsolationLevel.READ_UNCOMMITTED, 4);
    assertThat(result.errorCode()).isZero();
    List<RecordBatch> batches = new ArrayList<>();
    FetchResponse.recordsOrFail(result).batches().forEach(batches::add);
    return batches;
  }

  private void awaitRebalance(JoinGroupResponseData joined) {
    for (int count = 0; count < 5 && kafka.sendHeartbeat(joined) == Errors.NONE; count++) {
      scenario.simulator.runFor(Duration.ofSeconds(1));
    }
    assertThat(kafka.sendHeartbeat(joined)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** Bypasses the Kafka handler, so the offset may equal that of another group. */
  private void commitInOtherGroup(TopicPartition partition, long offset) {
    Command commit =
        new Command.CommitOffsets(
            OTHER_GROUP_ID,
            -1,
            Map.of(scenario.cluster.getShardId(partition), new CommittedOffset(offset, -1, "")));
    scenario
        .cluster
        .getNodes()
        .getFirst()
        .submitCommand(commit, result -> assertThat(result.isOk()).isTrue());
    scenario.simulator.runFor(Duration.ofSeconds(1));
  }
}
