package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.placement.MovePlanner;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationFactorMigrationTest {
  private static final int PREVIOUS_RULES_VERSION = 6;

  private final ControllerStateMachine stateMachine = new ControllerStateMachine();

  @Test
  void shouldRaiseFactorThatEarlierReleaseLoweredToInitialNodeCount() {
    ClusterSettings lowered =
        new ClusterSettings(2, 2, 2, 1, 1, StreamConfig.UNLIMITED, StreamConfig.UNLIMITED);
    applyRecord(
        new ControllerRecord.InitializeCluster(7, lowered, VoterSet.EMPTY, 1),
        PREVIOUS_RULES_VERSION);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      registerNode(nodeId, PREVIOUS_RULES_VERSION);
    }
    assertThat(MovePlanner.planMoves(stateMachine.getMetadata(), 8))
        .allMatch(move -> move.target().size() == 2);

    registerNode(0, ControllerEntry.RULES_VERSION);

    assertThat(MovePlanner.planMoves(stateMachine.getMetadata(), 8))
        .hasSize(4)
        .allMatch(move -> move.target().size() == 3);
  }

  private void registerNode(int nodeId, int rulesVersion) {
    Command command =
        new Command.RegisterNode(
            ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.STORAGE),
            1,
            stateMachine.getMetadata().getIncarnation(nodeId));
    applyRecord(
        new ControllerRecord.CommandBatch(
            nodeId, stateMachine.getVersion(), CommandLane.CLUSTER, 1, 0, List.of(command)),
        rulesVersion);
  }

  private void applyRecord(ControllerRecord record, int rulesVersion) {
    stateMachine.apply(
        stateMachine.getVersion() + 1,
        new ControllerEntry(0, List.of(record), 0, 0, rulesVersion),
        (_, _) -> {});
  }
}
