package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.state.ControllerRecord.CommandBatch;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.ArrayList;
import java.util.List;

/** A state machine with three registered storage nodes, fed one record per entry. */
abstract class StateMachineTestBase {
  /** Has replicas on all three nodes, and is led by node 0 in epoch 1. */
  static final ShardId SHARD = new ShardId(1, 0);

  final ControllerStateMachine stateMachine = new ControllerStateMachine();
  long runningTimeMs;
  private final NodeRole[] roles;
  private long sequence;

  StateMachineTestBase() {
    this(VoterSet.EMPTY, NodeRole.STORAGE);
  }

  StateMachineTestBase(VoterSet voters, NodeRole... roles) {
    this(ClusterSettings.DEFAULT, voters, roles);
  }

  StateMachineTestBase(ClusterSettings settings, VoterSet voters, NodeRole... roles) {
    this.roles = roles;
    applyRecord(
        new ControllerRecord.InitializeCluster(7, settings.withShardCounts(3, 3), voters, 1));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      registerNode(nodeId, 1);
    }
  }

  final List<CommandResult> applyRecord(ControllerRecord record) {
    List<CommandResult> results = new ArrayList<>();
    byte[] entry =
        ControllerEntry.CODEC.encode(
            new ControllerEntry(runningTimeMs, List.of(record)), ClusterVersion.NEWEST);
    stateMachine.apply(
        stateMachine.getVersion() + 1,
        ControllerEntry.CODEC.decode(entry),
        (_, batchResults) -> results.addAll(batchResults));
    return results;
  }

  /** Returns the next batch of the process that is registered as {@code nodeId}. */
  final CommandBatch createBatch(int nodeId, Command command) {
    return new CommandBatch(
        nodeId,
        stateMachine.getBootId(nodeId),
        CommandLane.of(command),
        ++sequence,
        stateMachine.getMetadata().getVersion(),
        List.of(command));
  }

  final CommandResult executeCommand(int nodeId, Command command) {
    return applyRecord(createBatch(nodeId, command)).getFirst();
  }

  /** Registers a new process of {@code nodeId} and returns its batch. */
  final CommandBatch registerNode(int nodeId, long diskId) {
    CommandBatch batch = createRegistration(nodeId, diskId, NodeBuild.UNKNOWN);
    assertThat(applyRecord(batch)).allMatch(CommandResult::isOk);
    return batch;
  }

  final CommandBatch createRegistration(int nodeId, long diskId, NodeBuild build) {
    Command command =
        new Command.RegisterNode(
            ClusterMetadataBuilder.createDescriptor(nodeId, roles).withBuild(build),
            diskId,
            stateMachine.getMetadata().getIncarnation(nodeId));
    return new CommandBatch(nodeId, ++sequence, CommandLane.CLUSTER, 1, 0, List.of(command));
  }

  final void setLiveness(int nodeId, boolean alive) {
    applyRecord(
        new ControllerRecord.SetLiveness(
            nodeId, stateMachine.getMetadata().getIncarnation(nodeId), alive));
  }

  final ShardInfo getShard() {
    return requireNonNull(stateMachine.getMetadata().getShard(SHARD));
  }

  final void activateVersion3() {
    activateVersion(3);
  }

  final void activateVersion(int version) {
    List<Integer> nodeIds = List.of(0, 1, 2);
    nodeIds.forEach(
        nodeId -> applyRecord(createRegistration(nodeId, 1, new NodeBuild("new", version, 5000))));
    executeCommand(0, new Command.FinalizeUpgrade(version));
    nodeIds.forEach(nodeId -> executeCommand(nodeId, new Command.ReportVersionPrepared(version)));
  }
}
