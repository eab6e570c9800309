package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.UpgradeState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UpgradeRulesTest extends StateMachineTestBase {
  private static final NodeBuild OLD_BUILD = new NodeBuild("old", 1, 1000);
  private static final NodeBuild NEW_BUILD = new NodeBuild("new", 2, 5000);
  private static final Command FINALIZE = new Command.FinalizeUpgrade(2);
  private static final Command REPORT = new Command.ReportVersionPrepared(2);

  @BeforeEach
  void upgradeAllNodes() {
    List.of(0, 1, 2).forEach(nodeId -> startBuild(nodeId, NEW_BUILD));
  }

  @Test
  void shouldRefuseFinalizationAfterRollbackOrWithDeadNode() {
    assertThat(startBuild(1, OLD_BUILD).isOk()).isTrue();
    setLiveness(2, false);

    assertThat(executeCommand(0, FINALIZE).message())
        .contains(
            "node 1 runs build old, which supports cluster versions up to 1",
            "node 2 is not running");
    assertThat(getUpgrade()).isEqualTo(UpgradeState.ofActiveVersion(1));
  }

  @Test
  void shouldActivateVersionOnlyAfterEveryNodeHasPreparedIt() {
    executeCommand(2, REPORT);
    executeCommand(0, FINALIZE);
    List.of(0, 1, 1).forEach(nodeId -> executeCommand(nodeId, REPORT));
    assertThat(getUpgrade()).isEqualTo(new UpgradeState(1, 2, List.of(0, 1)));

    executeCommand(2, REPORT);

    assertThat(getUpgrade()).isEqualTo(UpgradeState.ofActiveVersion(2));
  }

  @Test
  void shouldRefuseOlderBuildAndLowerVersionAfterFinalization() {
    executeCommand(0, FINALIZE);

    assertThat(startBuild(1, OLD_BUILD).message())
        .startsWith("cluster version 2 is finalized, and build old supports versions up to 1");
    assertThat(executeCommand(0, new Command.FinalizeUpgrade(1)).isOk()).isFalse();
  }

  @Test
  void shouldWriteSameSnapshotIfNodeIsAheadOfItsVoter() {
    byte[] expected = stateMachine.captureSnapshot().get();
    VersionGate gate = new VersionGate();
    gate.markActive(ClusterVersion.V2);
    ControllerStateMachine laggingVoter = new ControllerStateMachine(gate);

    laggingVoter.restoreSnapshot(expected);

    assertThat(laggingVoter.captureSnapshot().get()).isEqualTo(expected);
  }

  @Test
  void shouldUseLongestLeaseOfAllNodes() {
    assertThat(stateMachine.getMetadata().getLongestLease(Duration.ofSeconds(1))).hasSeconds(5);
  }

  @Test
  void shouldRefuseEntryWithUnknownRules() {
    ControllerEntry entry =
        new ControllerEntry(0, List.of(), 0, 0, ControllerEntry.RULES_VERSION + 1);

    assertThatThrownBy(() -> stateMachine.apply(stateMachine.getVersion() + 1, entry, (_, _) -> {}))
        .hasMessageContaining("is unknown to this build");
  }

  private CommandResult startBuild(int nodeId, NodeBuild build) {
    return applyRecord(createRegistration(nodeId, 1, build)).getFirst();
  }

  private UpgradeState getUpgrade() {
    return stateMachine.getMetadata().getMembership().upgrade();
  }
}
