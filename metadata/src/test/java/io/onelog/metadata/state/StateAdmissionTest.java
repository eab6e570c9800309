package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.Subject;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateAdmissionTest extends StateMachineTestBase {
  private static final int MAX_ATTEMPT_COUNT = 4_000;

  @BeforeEach
  void registerSmallHeap() {
    registerHeap(64 << 20);
  }

  @Test
  void shouldRefuseNewGroupsAndKeepServingExistingOnes() {
    int groupCount = fillWithGroups();

    assertThat(stateMachine.getGroups().getGroups()).hasSize(groupCount).isNotEmpty();
    assertThat(commitOffset("group0", new ShardId(2, 0), "another stream")).isEqualTo(Status.OK);
    executeCommand(0, new Command.DeleteGroup("group0"));
    assertThat(commitOffset("new", SHARD, "")).isEqualTo(Status.OK);
  }

  @Test
  void shouldAdmitOtherUsersGroupsAfterOneUserHasFilledTheirShare() {
    activateVersion(6);
    registerHeap(64 << 20, new NodeBuild("new", 6, 5000));
    int groupCount = repeatUntilRefused(index -> createUserCommit("filler", index, SHARD));
    repeatUntilRefused(index -> createUserCommit("filler", index, new ShardId(2, 0)));
    stateMachine.restoreSnapshot(stateMachine.captureSnapshot().get());

    assertThat(repeatUntilRefused(index -> createUserCommit("second", index, SHARD))).isPositive();
    assertThat(executeCommand(0, createUserCommit("third", 0, SHARD)).isOk()).isTrue();
    assertThat(executeCommand(0, createUserCommit("filler", groupCount, SHARD)).status())
        .isEqualTo(Status.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"5,", "6,alice"})
  void shouldRecordFirstMembersUserAsCreatorFromVersion6(int version, String expectedName) {
    activateVersion(version);
    GroupMember member =
        new GroupMember(
            "member",
            null,
            "client",
            "host",
            1,
            1,
            new byte[0],
            new byte[0],
            List.of(),
            "alice",
            0);
    GroupMembership membership = new GroupMembership(1, "consumer", null, null, List.of(member));

    executeCommand(0, new Command.SaveGroup("group", 0, membership));

    assertThat(stateMachine.getGroups().getGroup("group").protection().creatorName())
        .isEqualTo(expectedName);
  }

  @Test
  void shouldServeExistingGroupsWhileStateExceedsLimit() {
    fillWithGroups();

    registerHeap(50 << 20);

    assertThat(commitOffset("group0", SHARD, "")).isEqualTo(Status.OK);
    assertThat(commitOffset("group0", new ShardId(1, 2), "")).isEqualTo(Status.OK);
    assertThat(commitOffset("group0", new ShardId(2, 0), "")).isEqualTo(Status.LIMIT_EXCEEDED);
    assertThat(commitOffset("group0", SHARD, "metadata")).isEqualTo(Status.OK);
    assertThat(commitOffset("group0", SHARD, "m".repeat(4_000))).isEqualTo(Status.LIMIT_EXCEEDED);
    assertThat(joinGroup("group0", 100)).isEqualTo(Status.OK);
  }

  @Test
  void shouldRefuseShardsWhoseReplicasANodeCannotHold() {
    registerHeap(160 << 20);

    assertThat(executeCommand(0, createStream("first", 600)).isOk()).isTrue();
    assertThat(executeCommand(0, createStream("second", 600)).message())
        .startsWith("nodeId=2 has no memory for 600 more replicas");
    assertThat(stateMachine.getMetadata().getStreamByName("second")).isNull();
  }

  @Test
  void shouldCountMembers() {
    assertThat(joinGroup("group", 1 << 20)).isEqualTo(Status.LIMIT_EXCEEDED);
  }

  @Test
  void shouldRefuseStreamWhoseSubscribersWouldExceedLimit() {
    repeatUntilRefused(
        index ->
            new Command.SaveGroup("group" + index, 0, GroupMembership.EMPTY, Set.of("subscribed")));

    assertThat(executeCommand(0, createStream("subscribed", 100)).message())
        .startsWith("consumer groups would take");
    assertThat(executeCommand(0, createStream("other", 100)).isOk()).isTrue();
  }

  @Test
  void shouldLimitStreamsAndRulesSeparately() {
    fillWithGroups();

    assertThat(repeatUntilRefused(index -> createStream("stream" + index, 1))).isPositive();
    assertThat(executeCommand(0, createStream("stream-over-limit", 1)).message())
        .startsWith("streams would take");
    assertThat(
            repeatUntilRefused(
                index -> new Command.ChangeAccess(new AccessChange.AddRules(createRules(index)))))
        .isPositive();
    registerHeap(50 << 20);
    assertThat(
            executeCommand(
                    0, new Command.ChangeAccess(new AccessChange.RemoveRules(createRules(0))))
                .isOk())
        .isTrue();
  }

  @Test
  void shouldDecideEquallyAfterRestoringSnapshot() {
    int groupCount = fillWithGroups();
    executeCommand(0, new Command.DeleteStream(SHARD.streamId()));
    ControllerStateMachine restored = new ControllerStateMachine();
    restored.restoreSnapshot(stateMachine.captureSnapshot().get());

    for (int index = 0; index < groupCount; index++) {
      ControllerRecord batch = createBatch(0, createCommit("new" + index, new ShardId(2, 0), ""));
      applyRecord(batch);
      restored.apply(
          stateMachine.getVersion(),
          new ControllerEntry(runningTimeMs, List.of(batch)),
          (_, _) -> {});
    }

    assertThat(restored.getGroups().getGroups()).hasSizeBetween(groupCount + 1, 2 * groupCount - 1);
    assertThat(restored.captureSnapshot().get()).isEqualTo(stateMachine.captureSnapshot().get());
  }

  private Status joinGroup(String groupId, int subscriptionBytes) {
    GroupMember member =
        new GroupMember(
            "member", null, "client", "host", 1, 1, new byte[subscriptionBytes], new byte[0]);
    GroupMembership membership = new GroupMembership(1, "consumer", null, null, List.of(member));
    return executeCommand(0, new Command.SaveGroup(groupId, 0, membership, Set.of("readings")))
        .status();
  }

  private int fillWithGroups() {
    return repeatUntilRefused(index -> createCommit("group" + index, SHARD, ""));
  }

  /** Returns the number of accepted commands. */
  private int repeatUntilRefused(IntFunction<Command> commandFactory) {
    for (int index = 0; index < MAX_ATTEMPT_COUNT; index++) {
      CommandResult result = executeCommand(0, commandFactory.apply(index));
      if (!result.isOk()) {
        assertThat(result.status()).isEqualTo(Status.LIMIT_EXCEEDED);
        return index;
      }
    }
    throw new AssertionError("no command was refused");
  }

  private void registerHeap(long heapBytes) {
    registerHeap(heapBytes, NodeBuild.UNKNOWN);
  }

  private void registerHeap(long heapBytes, NodeBuild build) {
    NodeDescriptor node =
        ClusterMetadataBuilder.createDescriptor(2, NodeRole.STORAGE)
            .withHeapBytes(heapBytes)
            .withBuild(build);
    assertThat(
            executeCommand(
                    2,
                    new Command.RegisterNode(node, 1, stateMachine.getMetadata().getIncarnation(2)))
                .isOk())
        .isTrue();
  }

  private Status commitOffset(String groupId, ShardId shardId, String metadata) {
    return executeCommand(0, createCommit(groupId, shardId, metadata)).status();
  }

  private static Command createCommit(String groupId, ShardId shardId, String metadata) {
    return new Command.CommitOffsets(
        groupId, -1, Map.of(shardId, new CommittedOffset(1, -1, metadata)));
  }

  private static Command createStream(String name, int shardCount) {
    return new Command.CreateStream(name, shardCount, StreamConfig.createDefault(name), false);
  }

  private static List<AccessRule> createRules(int index) {
    return List.of(
        new AccessRule(
            Subject.forRole("role"), AccessOperation.READ, Resource.STREAM, "stream" + index));
  }

  private static Command createUserCommit(String userName, int groupIndex, ShardId shardId) {
    return new Command.CommitOffsets(
        userName + groupIndex, -1, Map.of(shardId, new CommittedOffset(0, -1, "")), userName);
  }
}
