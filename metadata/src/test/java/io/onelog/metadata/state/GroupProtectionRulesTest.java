package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.StreamInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupProtectionRulesTest extends StateMachineTestBase {
  private static final String GROUP_ID = "billing";
  private static final long PROTECTION_AGE_MS =
      MetadataConfig.DEFAULT.groupProtectionAge().toMillis();
  private static final long RETENTION_MS = MetadataConfig.DEFAULT.groupRetention().toMillis();
  private static final GroupMembership ONE_MEMBER =
      new GroupMembership(
          1,
          "consumer",
          "range",
          "m",
          List.of(new GroupMember("m", null, "client", "host", 1, 1, new byte[0], new byte[0])));

  @ParameterizedTest
  @CsvSource({"-1, false", "0, true"})
  void shouldKeepGroupWhoseActivitySpansProtectionAge(long excessMs, boolean isKept) {
    runningTimeMs = 5 * PROTECTION_AGE_MS;
    executeCommand(0, createCommit());
    runningTimeMs += PROTECTION_AGE_MS + excessMs;
    executeCommand(0, createCommit());

    assertThat(survivesExpiry()).isEqualTo(isKept);
  }

  @Test
  void shouldEstablishGroupWhoseMembersCommitNothing() {
    saveGroup(ONE_MEMBER, "readings");

    assertThat(survivesExpiry()).isTrue();
    assertThat(getGroup().protection().isProvisional()).isFalse();
  }

  @Test
  void shouldKeepProtectedGroupUntilItIsReleased() {
    executeCommand(0, createCommit());
    executeCommand(0, new Command.ProtectGroup(GROUP_ID));
    assertThat(survivesExpiry()).isTrue();

    executeCommand(0, new Command.ReleaseGroup(GROUP_ID, null));
    applyRecord(new ControllerRecord.ExpireGroups(RETENTION_MS, true));
    assertThat(listHeldStreams()).isEmpty();
    assertThat(getGroup().offsets()).containsKey(SHARD);
    assertThat(survivesExpiry()).isFalse();
  }

  @Test
  void shouldHoldSubscribedStreamsWhileGroupHasMembersOrAnyOffset() {
    saveGroup(ONE_MEMBER, "commands", "absent");
    assertThat(listHeldStreams()).containsExactly("commands");
    saveGroup(GroupMembership.EMPTY);
    assertThat(listHeldStreams()).isEmpty();

    saveGroup(ONE_MEMBER, "readings", "commands");
    executeCommand(0, createCommit());
    saveGroup(ONE_MEMBER, "readings");
    saveGroup(GroupMembership.EMPTY);
    assertThat(listHeldStreams()).containsExactly("readings", "commands");

    executeCommand(0, new Command.DeleteOffsets(GROUP_ID, List.of(new ShardId(2, 0))));
    assertThat(listHeldStreams()).containsExactly("readings");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void shouldHoldSubscribedStreamsOfGroupThatLeftBeforeItsFirstCommit(boolean precedesUpgrade) {
    if (!precedesUpgrade) {
      activateVersion(5);
    }
    saveGroup(ONE_MEMBER, "readings", "commands");
    saveGroup(GroupMembership.EMPTY);
    activateVersion(5);
    assertThat(listHeldStreams()).containsExactly("readings", "commands");

    executeCommand(0, new Command.ReleaseGroup(GROUP_ID, "readings"));
    assertThat(listHeldStreams()).containsExactly("commands");
    executeCommand(0, new Command.DeleteOffsets(GROUP_ID, List.of(new ShardId(2, 0))));
    assertThat(listHeldStreams()).isEmpty();
    assertThat(survivesExpiry()).isFalse();
  }

  @Test
  void shouldReleaseStreamUntilGroupIsProtectedOrRestarted() {
    Command release = new Command.ReleaseGroup(GROUP_ID, "readings");
    saveGroup(ONE_MEMBER, "readings", "commands");
    executeCommand(0, release);
    executeCommand(0, createCommit());
    saveGroup(ONE_MEMBER, "readings", "commands");
    assertThat(listHeldStreams()).containsExactly("commands");

    executeCommand(0, new Command.ProtectGroup(GROUP_ID));
    assertThat(listHeldStreams()).containsExactly("readings", "commands");

    executeCommand(0, release);
    saveGroup(GroupMembership.EMPTY);
    assertThat(listHeldStreams()).containsExactly("commands");
    saveGroup(ONE_MEMBER, "readings");
    assertThat(listHeldStreams()).containsExactly("readings", "commands");
  }

  @Test
  void shouldEndReleaseWhenLaterSaveOfRestartedGroupSubscribes() {
    executeCommand(0, createCommit());
    executeCommand(0, new Command.ReleaseGroup(GROUP_ID, null));
    saveGroup(ONE_MEMBER);
    assertThat(listHeldStreams()).isEmpty();

    saveGroup(ONE_MEMBER, "readings");

    assertThat(listHeldStreams()).containsExactly("readings");
  }

  @Test
  void shouldKeepReleaseThatIsRepeatedAfterRestart() {
    executeCommand(0, createCommit());
    executeCommand(0, new Command.ReleaseGroup(GROUP_ID, null));
    saveGroup(ONE_MEMBER);
    executeCommand(0, new Command.ReleaseGroup(GROUP_ID, null));

    saveGroup(ONE_MEMBER, "readings");

    assertThat(listHeldStreams()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-1, true", "0, false"})
  void shouldAwaitDeletedStreamForGroupRetention(long excessMs, boolean hasOffset) {
    StreamInfo stream = requireNonNull(stateMachine.getMetadata().getStreamByName("readings"));
    saveGroup(ONE_MEMBER, "readings");
    executeCommand(0, new Command.DeleteStream(stream.id()));
    saveGroup(ONE_MEMBER);
    runningTimeMs += RETENTION_MS + excessMs;
    applyRecord(new ControllerRecord.ExpireGroups(RETENTION_MS, true));

    long streamId =
        executeCommand(0, new Command.CreateStream("readings", 2, stream.config(), false)).value();

    assertThat(getGroup().hasOffsetIn(Math.toIntExact(streamId))).isEqualTo(hasOffset);
  }

  @Test
  void shouldRefuseUnknownGroupAndStream() {
    executeCommand(0, createCommit());

    assertThat(
            List.<Command>of(
                new Command.ProtectGroup("absent"),
                new Command.ReleaseGroup("absent", null),
                new Command.ReleaseGroup(GROUP_ID, "commands")))
        .map(command -> executeCommand(0, command).status())
        .containsOnly(CommandResult.Status.NOT_FOUND);
  }

  @Test
  void shouldEstablishGroupsOfFormatVersion3Entries() {
    record Version3Entry(long runningTimeMs, List<ControllerRecord> records) {}
    ControllerEntry decoded =
        ControllerEntry.CODEC.decode(
            new VersionedCodec<>(Version3Entry.class, 3).encode(new Version3Entry(0, List.of())));
    stateMachine.apply(
        stateMachine.getVersion() + 1,
        new ControllerEntry(
            0,
            List.of(createBatch(0, createCommit())),
            decoded.groupProtectionAgeMs(),
            decoded.activityTimeMs()),
        (_, _) -> {});

    assertThat(survivesExpiry()).isTrue();
  }

  @Test
  void shouldReplayFormatVersion4EntriesByTheirRules() {
    record Version4Entry(
        long runningTimeMs,
        List<ControllerRecord> records,
        long groupProtectionAgeMs,
        long activityTimeMs) {}
    StreamInfo stream = requireNonNull(stateMachine.getMetadata().getStreamByName("readings"));
    saveGroup(ONE_MEMBER, "readings");
    var entry =
        new Version4Entry(0, List.of(createBatch(0, new Command.DeleteStream(stream.id()))), 0, 0);

    stateMachine.apply(
        stateMachine.getVersion() + 1,
        ControllerEntry.CODEC.decode(new VersionedCodec<>(Version4Entry.class, 4).encode(entry)),
        (_, _) -> {});

    assertThat(stateMachine.getMetadata().getStream(stream.id())).isNull();
    assertThat(getGroup().protection().deletionTimesMsByName()).isEmpty();
  }

  @Test
  void shouldEstablishGroupsOfFormatVersion3Snapshots() {
    @SuppressWarnings("ArrayRecordComponent") // It is only encoded.
    record Version3Member(
        String memberId,
        @Nullable String instanceId,
        String clientId,
        String clientHost,
        int sessionTimeoutMs,
        int rebalanceTimeoutMs,
        byte[] subscription,
        byte[] assignment) {}
    record Version3Membership(
        int generation,
        String protocolType,
        @Nullable String protocolName,
        @Nullable String leaderMemberId,
        List<Version3Member> members) {}
    record Version3Group(
        String groupId,
        long version,
        Version3Membership membership,
        Map<ShardId, CommittedOffset> offsets,
        long lastActiveMs) {}
    var member = new Version3Member("m", null, "client", "host", 1, 1, new byte[0], new byte[0]);
    byte[] bytes =
        new VersionedCodec<>(Version3Group.class, 3)
            .encode(
                new Version3Group(
                    GROUP_ID,
                    1,
                    new Version3Membership(1, "consumer", "range", "m", List.of(member)),
                    Map.of(),
                    5));

    assertThat(
            new VersionedCodec<>(GroupInfo.class, 3, 4).decode(bytes).protection().isProvisional())
        .isFalse();
  }

  private boolean survivesExpiry() {
    runningTimeMs += RETENTION_MS;
    applyRecord(new ControllerRecord.ExpireGroups(RETENTION_MS, true));
    return stateMachine.getGroups().getGroup(GROUP_ID) != null;
  }

  private List<String> listHeldStreams() {
    return stateMachine.getMetadata().getStreams().stream()
        .filter(getGroup()::holdsStream)
        .map(StreamInfo::name)
        .toList();
  }

  private void saveGroup(GroupMembership membership, String... streamNames) {
    GroupInfo saved = stateMachine.getGroups().getGroup(GROUP_ID);
    executeCommand(
        0,
        new Command.SaveGroup(
            GROUP_ID, saved == null ? 0 : saved.version(), membership, Set.of(streamNames)));
  }

  private static Command createCommit() {
    return new Command.CommitOffsets(GROUP_ID, 1, Map.of(SHARD, new CommittedOffset(1, -1, "")));
  }

  private GroupInfo getGroup() {
    return requireNonNull(stateMachine.getGroups().getGroup(GROUP_ID));
  }
}
