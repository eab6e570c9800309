package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.GroupOrder;
import io.onelog.metadata.ReadIntent;
import io.onelog.metadata.RecordEnds;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.protocol.MetadataDelta;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowthRulesTest extends StateMachineTestBase {
  private static final String NAME = "readings";
  private static final String GROUP_ID = "billing";
  private static final String OTHER_GROUP_ID = "audit";
  private static final ShardId CHILD = new ShardId(SHARD.streamId(), 3);

  @Test
  void shouldRefuseBeforeUpgradeIsFinalized() {
    assertThat(requestShards(6).message()).contains("cluster version 3");
  }

  @Test
  void shouldAddAnyCountToUnusedStream() {
    prepareCluster();
    commitOffset(SHARD, 7);

    assertThat(decideRequest(4, false, true).isOk()).isTrue();

    assertThat(getStream().getRouting().isSplitting()).isFalse();
    assertThat(getStream().getBaseOffset(3)).isEqualTo(BaseOffset.ZERO);
    assertThat(getCommittedOffset(CHILD)).isZero();
  }

  @Test
  void shouldNeedMultipleIfPublishOrSubscriptionRacesRequest() {
    prepareCluster();
    long requestId = requestShards(4).value();
    reportUsage(requestId, 0, false, false);
    reportUsage(requestId, 0, true, false);
    reportUsage(requestId, 1, false, false);
    reportUsage(requestId, 2, false, false);
    assertThat(getStream().growthRequest().result().status()).isEqualTo(Status.INVALID_SHARD_COUNT);

    requestId = requestShards(4).value();
    reportUsage(requestId, 0, false, false);
    reportUsage(requestId, 1, false, false);
    startSubscription();
    reportUsage(requestId, 2, false, false);
    assertThat(getStream().growthRequest().result().status()).isEqualTo(Status.INVALID_SHARD_COUNT);
    assertThat(getStream().getShardCount()).isEqualTo(3);
  }

  @Test
  void shouldIgnoreUsageFromEarlierLeaderEpoch() {
    prepareCluster();
    long requestId = requestShards(4).value();
    Command.ShardUsage usage =
        new Command.ShardUsage(0, getShard().leaderEpoch() - 1, false, false);

    executeCommand(
        getShard().leaderId(),
        new Command.ReportShardUsage(SHARD.streamId(), requestId, List.of(usage)));

    assertThat(getStream().growthRequest().unreportedIndexes()).containsExactly(0, 1, 2);
  }

  @Test
  void shouldRefuseStreamWithProducersAndSubscribers() {
    prepareCluster();
    startSubscription();

    assertThat(decideRequest(6, false, true).status()).isEqualTo(Status.UNSAFE);
    assertThat(decideRequest(6, true, false).isOk()).isTrue();
  }

  @Test
  void shouldMoveKeysOnlyForCurrentLeaderEpoch() {
    prepareCluster();
    decideRequest(6, true, false);
    electLeaders();
    int leaderEpoch = getShard().leaderEpoch();

    assertThat(completeHandoff(leaderEpoch - 1, 9).status()).isEqualTo(Status.CONFLICT);
    assertThat(getStream().getRouting().selectShard(3)).isZero();
    assertThat(requestShards(12).status()).isEqualTo(Status.CONFLICT);

    ClusterMetadata before = stateMachine.getMetadata();
    assertThat(completeHandoff(leaderEpoch, 9).isOk()).isTrue();

    ShardRouting routing =
        MetadataDelta.between(before, stateMachine.getMetadata())
            .applyTo(before, 0)
            .getStreamByName(NAME)
            .getRouting();
    assertThat(IntStream.range(0, 6).map(routing::selectShard)).containsExactly(0, 1, 2, 3, 1, 2);
    ControllerStateMachine restored = new ControllerStateMachine();
    restored.restoreSnapshot(stateMachine.captureSnapshot().get());
    assertThat(restored.getMetadata().getStreamByName(NAME)).isEqualTo(getStream());
  }

  @Test
  void shouldHoldGroupInChildUntilItHasCommittedHandoffOffset() {
    prepareCluster();
    commitOffset(SHARD, 7);
    decideRequest(6, true, false);
    electLeaders();
    long waitingOffset = getCommittedOffset(CHILD);
    assertThat(mustWait(waitingOffset)).isTrue();

    completeHandoff(getShard().leaderEpoch(), 9);
    commitOffset(SHARD, 8);
    assertThat(mustWait(waitingOffset)).isTrue();
    assertThat(mustWait(0)).as("a consumer outside the group").isFalse();

    commitOffset(SHARD, 9);
    assertThat(mustWait(waitingOffset)).isFalse();
  }

  @Test
  void shouldHoldGroupOnlyForRecordsThatItsIsolationShows() {
    prepareCluster(4);
    commitOffset(SHARD, 5);
    decideRequest(6, true, false);
    electLeaders();
    long waitingOffset = getCommittedOffset(CHILD);
    completeHandoff(getShard().leaderEpoch(), 9);

    executeCommand(0, new Command.ReportRecordEnds(SHARD, 4, new RecordEnds(3, 3)));
    assertThat(mustWait(waitingOffset, true)).as("a report for another hand-off").isTrue();

    executeCommand(0, new Command.ReportRecordEnds(SHARD, 9, new RecordEnds(8, 6)));
    assertThat(mustWait(waitingOffset, true)).isTrue();
    commitOffset(SHARD, 6);
    assertThat(mustWait(waitingOffset, true)).isFalse();
    assertThat(mustWait(waitingOffset, false)).isTrue();
    commitOffset(SHARD, 8);
    assertThat(mustWait(waitingOffset, false)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4, true", "5, false"})
  void shouldReplaceRecordEndsFromVersion5(int version, boolean isWaitExpected) {
    prepareCluster(version);
    commitOffset(SHARD, 5);
    decideRequest(6, true, false);
    electLeaders();
    completeHandoff(getShard().leaderEpoch(), 9);
    executeCommand(0, new Command.ReportRecordEnds(SHARD, 9, new RecordEnds(9, 9)));

    executeCommand(0, new Command.ReportRecordEnds(SHARD, 9, new RecordEnds(5, 5)));

    assertThat(mustWait(getCommittedOffset(CHILD))).isEqualTo(isWaitExpected);
  }

  @Test
  void shouldStoreDistinctWaitingOffsetsForConcurrentResets() {
    long chosenOffset = resetTwoGroupsFromOneImage(5);
    long otherOffset = getCommittedOffset(OTHER_GROUP_ID, CHILD);
    commitOffset(OTHER_GROUP_ID, CHILD, chosenOffset);
    assertThat(getCommittedOffset(OTHER_GROUP_ID, CHILD))
        .as("after a retry")
        .isEqualTo(otherOffset);

    commitOffset(SHARD, 9);

    assertThat(mustWait(getCommittedOffset(CHILD))).isFalse();
    assertThat(mustWait(otherOffset)).isTrue();
  }

  @Test
  void shouldHoldSharedOffsetOfVersion4ForEachGroupWithMembers() {
    long sharedOffset = resetTwoGroupsFromOneImage(4);
    assertThat(getCommittedOffset(OTHER_GROUP_ID, CHILD)).isEqualTo(sharedOffset);
    commitOffset(SHARD, 9);
    assertThat(mustWait(sharedOffset)).as("while no group has members").isFalse();
    addMember(GROUP_ID);
    assertThat(mustWait(sharedOffset)).as("while the slower group is stopped").isFalse();

    addMember(OTHER_GROUP_ID);

    assertThat(mustWait(sharedOffset)).isTrue();
  }

  @Test
  void shouldRefuseCompactionAfterSplit() {
    prepareCluster(4);
    decideRequest(6, true, false);
    StreamConfig config = getStream().config();
    StreamConfig compacted =
        config.withCleanup(config.cleanup().withPolicy(CleanupConfig.Policy.COMPACT));

    CommandResult result =
        executeCommand(0, new Command.UpdateStreamConfig(SHARD.streamId(), config, compacted));

    assertThat(result.status()).isEqualTo(Status.UNSAFE);
    assertThat(getStream().config()).isEqualTo(config);
  }

  /** Finalizes the upgrade, and records that no session shard reads a stream. */
  private void prepareCluster() {
    prepareCluster(3);
  }

  private void prepareCluster(int version) {
    activateVersion(version);
    electLeaders();
    ReadIntent intent = new ReadIntent(0, stateMachine.getMetadata().getNextStreamId(), Set.of());
    IntStream.range(0, 3)
        .forEach(index -> executeCommand(0, new Command.ReplaceReadIntent(index, intent)));
  }

  private void electLeaders() {
    getStream()
        .forEachShard(
            (shardId, shard) ->
                applyRecord(
                    new ControllerRecord.ElectLeader(
                        shardId, shard.leaderEpoch(), shard.getPreferredLeaderId())));
  }

  private void startSubscription() {
    executeCommand(0, new Command.ExtendReadIntents(Map.of(1, Set.of(SHARD.streamId()))));
  }

  private CommandResult requestShards(int shardCount) {
    return executeCommand(0, new Command.AddShards(NAME, shardCount, false, List.of()));
  }

  private CommandResult decideRequest(
      int shardCount, boolean hasDeviceState, boolean hasProducerBatches) {
    long requestId = requestShards(shardCount).value();
    IntStream.range(0, 3)
        .forEach(index -> reportUsage(requestId, index, hasDeviceState, hasProducerBatches));
    return getStream().growthRequest().result();
  }

  private void reportUsage(
      long requestId, int shardIndex, boolean hasDeviceState, boolean hasProducerBatches) {
    ShardInfo shard = getStream().getShard(shardIndex);
    Command.ShardUsage usage =
        new Command.ShardUsage(shardIndex, shard.leaderEpoch(), hasDeviceState, hasProducerBatches);
    executeCommand(
        shard.leaderId(),
        new Command.ReportShardUsage(SHARD.streamId(), requestId, List.of(usage)));
  }

  private CommandResult completeHandoff(int leaderEpoch, long endOffset) {
    return executeCommand(
        getShard().leaderId(), new Command.CompleteHandoff(SHARD, leaderEpoch, 6, endOffset));
  }

  /** Returns the waiting offset that the coordinators of both groups have chosen. */
  private long resetTwoGroupsFromOneImage(int version) {
    prepareCluster(version);
    decideRequest(6, true, false);
    electLeaders();
    completeHandoff(getShard().leaderEpoch(), 9);
    CommittedOffset start = new CommittedOffset(0, -1, "");
    long chosenOffset =
        GroupOrder.translateResetOffset(
            stateMachine.getGroups(),
            getStream(),
            CHILD.index(),
            GROUP_ID,
            Map.of(SHARD, start, CHILD, start));
    for (String groupId : List.of(GROUP_ID, OTHER_GROUP_ID)) {
      commitOffset(groupId, SHARD, 0);
      commitOffset(groupId, CHILD, chosenOffset);
    }
    return chosenOffset;
  }

  private void addMember(String groupId) {
    GroupMember member =
        new GroupMember("m", null, "client", "host", 1, 1, new byte[1], new byte[1]);
    GroupMembership membership = new GroupMembership(1, "consumer", "range", "m", List.of(member));
    assertThat(executeCommand(0, new Command.SaveGroup(groupId, 0, membership)).isOk()).isTrue();
  }

  private void commitOffset(ShardId shardId, long offset) {
    commitOffset(GROUP_ID, shardId, offset);
  }

  private void commitOffset(String groupId, ShardId shardId, long offset) {
    Command commit =
        new Command.CommitOffsets(
            groupId, -1, Map.of(shardId, new CommittedOffset(offset, -1, "")));
    assertThat(executeCommand(0, commit).isOk()).isTrue();
  }

  private long getCommittedOffset(ShardId shardId) {
    return getCommittedOffset(GROUP_ID, shardId);
  }

  private long getCommittedOffset(String groupId, ShardId shardId) {
    return stateMachine.getGroups().getGroup(groupId).offsets().get(shardId).offset();
  }

  private boolean mustWait(long offset) {
    return mustWait(offset, false);
  }

  private boolean mustWait(long offset, boolean isReadCommitted) {
    return GroupOrder.mustWait(
        stateMachine.getGroups(), getStream(), CHILD.index(), offset, isReadCommitted);
  }

  private StreamInfo getStream() {
    return stateMachine.getMetadata().getStreamByName(NAME);
  }
}
