package io.onelog.metadata.state;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupRulesTest extends StateMachineTestBase {
  private static final GroupMembership GENERATION_5 =
      new GroupMembership(
          5,
          "consumer",
          "range",
          "m",
          List.of(new GroupMember("m", null, "client", "host", 1, 1, new byte[1], new byte[2])));

  @Test
  void shouldSaveGroupByCompareAndSetAndKeepOffsets() {
    commitOffset("g", -1, 42);
    assertThat(executeCommand(0, new Command.SaveGroup("g", 0, GENERATION_5)).value()).isEqualTo(1);
    assertThat(executeCommand(1, new Command.SaveGroup("g", 0, GroupMembership.EMPTY)).status())
        .isEqualTo(Status.CONFLICT);
    assertThat(getGroup("g").membership().generation()).isEqualTo(5);
    assertThat(getGroup("g").offsets()).containsOnlyKeys(SHARD);
  }

  @ParameterizedTest
  @CsvSource({"-1, CONFLICT", "4, CONFLICT", "5, OK"})
  void shouldFenceCommitByGeneration(int generation, Status expected) {
    executeCommand(0, new Command.SaveGroup("g", 0, GENERATION_5));
    assertThat(commitOffset("g", generation, 1).status()).isEqualTo(expected);
  }

  @Test
  void shouldDeleteOnlyGroupsWithoutMembers() {
    executeCommand(0, new Command.SaveGroup("g", 0, GENERATION_5));
    assertThat(executeCommand(0, new Command.DeleteGroup("g")).status())
        .isEqualTo(Status.GROUP_NOT_EMPTY);
    executeCommand(0, new Command.SaveGroup("g", 1, GroupMembership.EMPTY));
    assertThat(executeCommand(0, new Command.DeleteGroup("g")).status()).isEqualTo(Status.OK);
    assertThat(executeCommand(0, new Command.DeleteGroup("g")).status())
        .isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void shouldReleaseRetentionWhenOffsetsAreDeleted() {
    commitOffset("fast", -1, 9);
    commitOffset("slow", -1, 3);
    assertThat(listHolders()).containsExactly("fast", "slow");
    executeCommand(0, new Command.DeleteOffsets("slow", List.of(SHARD)));
    assertThat(listHolders()).containsExactly("fast");
    executeCommand(0, new Command.DeleteStream(SHARD.streamId()));
    commitOffset("slow", -1, 3);
    assertThat(listHolders()).isEmpty();
  }

  @Test
  void shouldExpireOnlyUnusedGroupsWithoutMembers() {
    commitOffset("abandoned", -1, 1);
    executeCommand(0, new Command.SaveGroup("stalled", 0, GENERATION_5));
    runningTimeMs = 600;
    commitOffset("recent", -1, 1);
    runningTimeMs = 1000;
    applyRecord(new ControllerRecord.ExpireGroups(1000, true));
    assertThat(stateMachine.getGroups().getGroups())
        .extracting(GroupInfo::groupId)
        .containsExactly("recent", "stalled");
  }

  @Test
  void shouldRewriteBoundedNumberOfGroupsPerEntryWhenTheirStreamIsDeleted() {
    List<String> groupIds =
        IntStream.range(0, 3 * WorkBudget.DEFAULT_LIMIT).mapToObj(index -> "g" + index).toList();
    groupIds.forEach(groupId -> assertThat(commitOffset(groupId, -1, 1).isOk()).isTrue());

    assertThat(executeCommand(0, new Command.DeleteStream(SHARD.streamId())).isOk()).isTrue();

    long rewrittenCount =
        groupIds.stream().filter(groupId -> getGroup(groupId).offsets().isEmpty()).count();
    expectFailure(
        "stream-deletion-rewrites-all-groups",
        () -> assertThat(rewrittenCount).isLessThanOrEqualTo(WorkBudget.DEFAULT_LIMIT));
  }

  private CommandResult commitOffset(String groupId, int generation, long offset) {
    return executeCommand(
        0,
        new Command.CommitOffsets(
            groupId, generation, Map.of(SHARD, new CommittedOffset(offset, -1, ""))));
  }

  private GroupInfo getGroup(String groupId) {
    return requireNonNull(stateMachine.getGroups().getGroup(groupId));
  }

  private List<String> listHolders() {
    return stateMachine.getGroups().getGroups().stream()
        .filter(group -> group.hasOffsetIn(SHARD.streamId()))
        .map(GroupInfo::groupId)
        .toList();
  }
}
