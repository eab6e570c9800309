package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.Command.ChangeIsr;
import io.onelog.metadata.Command.IsrChange;
import io.onelog.metadata.Command.IsrMember;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.state.ControllerRecord.ElectLeader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardRulesTest extends StateMachineTestBase {
  private static final Command REPORT_DAMAGE = new Command.ReportDamagedReplicas(List.of(SHARD));

  @Test
  void shouldIgnoreElectionOfIneligibleReplica() {
    executeCommand(1, new Command.ReportDamagedReplicas(List.of(SHARD)));
    setLiveness(0, false);

    applyRecord(new ControllerRecord.ElectLeader(SHARD, getShard().leaderEpoch(), 1));

    assertThat(getShard().hasLeader()).isFalse();
  }

  @Test
  void shouldRefuseJoinThatWasProposedBeforeTwoStopLeases() {
    activateVersion(6);
    applyRecord(createRegistration(3, 1, new NodeBuild("new", 6, 5000)));
    applyRecord(new ControllerRecord.ElectLeader(SHARD, getShard().leaderEpoch(), 0));
    assertThat(executeCommand(0, new Command.MoveShard(SHARD, List.of(0, 1, 3))).isOk()).isTrue();
    Command join = createChange(List.of(0, 1, 3), List.of());
    executeCommand(1, Command.AcquireStopLease.createForced(1));
    executeCommand(3, Command.AcquireStopLease.createForced(3));
    assertThat(executeCommand(0, join).isOk()).isFalse();

    executeCommand(1, new Command.ReleaseStopLease(1, Long.MAX_VALUE));

    assertThat(executeCommand(0, join).isOk()).isTrue();
  }

  @Test
  void shouldApplyIsrChangeOnlyOnceAndOnlyFromLeader() {
    Command shrink = createChange(List.of(0, 1), List.of());
    assertThat(executeCommand(1, shrink).isOk()).isFalse();
    assertThat(executeCommand(0, shrink).isOk()).isTrue();
    assertThat(executeCommand(0, shrink).isOk()).isFalse();
    assertThat(getShard().isr()).containsExactly(0, 1);
  }

  @Test
  void shouldRefuseIsrThatIsTooSmallOrLacksLeaderOrHasNonReplica() {
    for (List<Integer> isr : List.of(List.of(0), List.of(0, 0), List.of(1, 2), List.of(0, 9))) {
      assertThat(executeCommand(0, createChange(isr, List.of())).isOk())
          .as("isr=%s", isr)
          .isFalse();
    }
  }

  @Test
  void shouldRefuseToAddReplicaThatRestartedOrDiedOrLostDataSinceProposal() {
    executeCommand(0, createChange(List.of(0, 1), List.of()));
    for (Runnable fault :
        List.<Runnable>of(
            () -> registerNode(2, 1),
            () -> executeCommand(2, REPORT_DAMAGE),
            () -> setLiveness(2, false))) {
      Command grow = createChange(List.of(0, 1, 2), List.of());
      fault.run();
      assertThat(executeCommand(0, grow).isOk()).isFalse();
    }
    setLiveness(2, true);
    assertThat(executeCommand(0, createChange(List.of(0, 1, 2), List.of())).isOk()).isTrue();
  }

  @Test
  void shouldKeepDamagedMarkUntilLeaderReportsRepair() {
    registerNode(2, 99);
    executeCommand(0, createChange(List.of(0, 1, 2), List.of()));
    assertThat(getShard().damaged()).containsExactly(2);
    executeCommand(0, createChange(List.of(0, 1, 2), List.of(2)));
    assertThat(getShard().damaged()).isEmpty();
  }

  @Test
  void shouldStartElectionWhenLeaderRestartsOrIsDamaged() {
    registerNode(0, 1);
    assertThat(getShard())
        .isEqualTo(
            new ShardInfo(getShard().replicas(), -1, 2, getShard().replicas(), List.of(), 0));
    applyRecord(new ElectLeader(SHARD, 2, 1));
    executeCommand(1, REPORT_DAMAGE);
    assertThat(getShard())
        .isEqualTo(
            new ShardInfo(getShard().replicas(), -1, 3, getShard().replicas(), List.of(1), 1));
  }

  @Test
  void shouldVoidVotesWhenVoterRestartsOrLosesDataDuringElection() {
    setLiveness(0, false);
    registerNode(1, 1);
    applyRecord(new ElectLeader(SHARD, 2, 2));
    executeCommand(1, REPORT_DAMAGE);
    applyRecord(new ElectLeader(SHARD, 3, 1));
    executeCommand(1, REPORT_DAMAGE);
    assertThat(getShard().hasLeader()).isFalse();
    assertThat(getShard().leaderEpoch()).isEqualTo(4);
  }

  @Test
  void shouldElectOnlyOneLiveLeaderPerEpoch() {
    setLiveness(0, false);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      applyRecord(new ElectLeader(SHARD, 2, nodeId));
    }
    assertThat(getShard().leaderId()).isEqualTo(1);
  }

  @Test
  void shouldAcceptResignationOnlyFromLeaderOfEpoch() {
    assertThat(executeCommand(1, new Command.ResignLeadership(SHARD, 1, 2)).isOk()).isFalse();
    assertThat(executeCommand(0, new Command.ResignLeadership(SHARD, 0, 2)).isOk()).isFalse();
    assertThat(executeCommand(0, new Command.ResignLeadership(SHARD, 1, 2)).isOk()).isTrue();
    assertThat(getShard())
        .extracting(ShardInfo::leaderEpoch, ShardInfo::successorId, ShardInfo::resignedLeaderId)
        .containsExactly(2, 2, 0);
  }

  private ChangeIsr createChange(List<Integer> isr, List<Integer> repaired) {
    List<IsrMember> members =
        isr.stream()
            .map(id -> new IsrMember(id, stateMachine.getMetadata().getIncarnation(id)))
            .toList();
    return new ChangeIsr(
        List.of(
            new IsrChange(
                SHARD,
                getShard().leaderEpoch(),
                getShard().isrVersion(),
                members,
                repaired,
                Map.of())));
  }
}
