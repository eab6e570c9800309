package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 3 store the shards, 4 to 6 vote, and 7 is the gateway. Nodes 0 and 3 share a site. */
class SiteTest {
  private static final List<NodeRole> STORAGE = List.of(NodeRole.STORAGE);
  private static final List<NodeRole> VOTER = List.of(NodeRole.CONTROLLER);
  private static final int GATEWAY_ID = 7;

  private final FixedScenario scenario =
      new FixedScenario(
          new ClusterShape(
              List.of(
                  STORAGE,
                  STORAGE,
                  STORAGE,
                  STORAGE,
                  VOTER,
                  VOTER,
                  VOTER,
                  List.of(NodeRole.GATEWAY)),
              1,
              1,
              3,
              ClusterShape.createFixedShape().tuning()),
          true);
  private final ShardId shardId = scenario.cluster.getShardId(FixedScenario.READINGS);

  @Test
  void shouldCommitOnlyInTwoSitesWhileTwoInSyncReplicasShareOne() {
    submitCommand(new Command.SetBalancing(false));
    submitCommand(new Command.MoveShard(shardId, List.of(0, 1, 2)));
    scenario.runLoad(Duration.ofSeconds(20));
    scenario.faults.injectFault(Fault.CRASH, getNode(2));
    submitCommand(new Command.MoveShard(shardId, List.of(3, 1, 2)));
    scenario.runLoad(Duration.ofSeconds(6));
    assertThat(getShard().leaderId()).isZero();
    assertThat(getShard().isr()).containsExactlyInAnyOrder(0, 1, 3);

    getNode(1).getHost().getDisk().setLatency(Duration.ofMillis(100), Duration.ofMillis(100));
    for (int count = 0; count < 100; count++) {
      // Commands and readings otherwise alternate, and the checker would sample only one kind.
      scenario.device.generateLoad();
      scenario.runLoad(Duration.ofMillis(30));
    }
    scenario.faults.injectFault(Fault.CRASH, getNode(1));
    scenario.runLoad(Duration.ofSeconds(1));
    long commitOffset = getCommitOffset();
    scenario.runLoad(Duration.ofSeconds(5));
    assertThat(getCommitOffset()).isEqualTo(commitOffset);
    assertThat(getShard().isr()).contains(1);

    scenario.faults.runNode(getNode(2));
    scenario.runLoad(Duration.ofSeconds(10));
    assertThat(getCommitOffset()).isGreaterThan(commitOffset);
    scenario.finishExactlyOnce();
    assertThat(scenario.getCount("check.synced_sites")).isPositive();
  }

  @Test
  void shouldElectLeaderAfterLossOfSiteWithTwoOfFourMembers() {
    submitCommand(new Command.SetBalancing(false));
    submitCommand(new Command.MoveShard(shardId, List.of(0, 1, 2)));
    scenario.runLoad(Duration.ofSeconds(20));
    submitCommand(new Command.MoveShard(shardId, List.of(3, 1, 2)));
    for (int count = 0; count < 1000 && getShard().isr().size() < 4; count++) {
      scenario.runLoad(Duration.ofMillis(10));
    }
    assertThat(getShard().isr()).hasSize(4);

    scenario.faults.injectFault(Fault.CRASH, getNode(0));
    scenario.faults.injectFault(Fault.CRASH, getNode(3));

    assertReadingsAreAcknowledgedAfter(Duration.ofSeconds(5));
  }

  @Test
  void shouldElectOnlyMemberOutsideLostSite() {
    submitCommand(new Command.SetBalancing(false));
    submitCommand(new Command.MoveShard(shardId, List.of(0, 1, 2)));
    scenario.runLoad(Duration.ofSeconds(20));
    scenario.faults.injectFault(Fault.CRASH, getNode(2));
    submitCommand(new Command.MoveShard(shardId, List.of(3, 1, 2)));
    scenario.runLoad(Duration.ofSeconds(6));
    assertThat(getShard().isr()).containsExactlyInAnyOrder(0, 1, 3);
    long commitOffset = getCommitOffset();

    scenario.faults.injectFault(Fault.CRASH, getNode(0));
    scenario.faults.injectFault(Fault.CRASH, getNode(3));
    scenario.faults.runNode(getNode(2));
    scenario.runLoad(Duration.ofSeconds(15));

    assertThat(getShard().isr()).containsExactlyInAnyOrder(1, 2);
    assertThat(getCommitOffset()).isGreaterThanOrEqualTo(commitOffset);
    scenario.finishExactlyOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldRepairAtOnceIfOneOfTwoLiveReplicasHasFullDisk(int fullId) {
    submitCommand(new Command.SetBalancing(false));
    scenario
        .cluster
        .getMetadata()
        .forEachShard((id, _) -> submitCommand(new Command.MoveShard(id, List.of(1, 2, 0))));
    scenario.runLoad(Duration.ofSeconds(20));
    scenario.faults.injectFault(Fault.CRASH, getNode(0));
    scenario.runLoad(Duration.ofSeconds(10));
    SimulatedDisk disk = getNode(fullId).getHost().getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + 64 * 1024);

    scenario.runLoad(Duration.ofSeconds(30));
    long commitOffset = getCommitOffset();
    scenario.runLoad(Duration.ofSeconds(2));

    assertThat(getShard().isr()).contains(3);
    assertThat(getCommitOffset()).isGreaterThan(commitOffset);
    scenario.finishExactlyOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void shouldAcknowledgeReadingsWhileSiteIsSilent(int nodeId) {
    scenario.runLoad(Duration.ofSeconds(1));
    scenario.faults.injectFault(Fault.SILENT_SITE, getNode(nodeId));

    assertReadingsAreAcknowledgedAfter(Duration.ofSeconds(3));
  }

  @Test
  void shouldAcknowledgeReadingsWithinFourSecondsOfCutLinkToGateway() {
    scenario.runLoad(Duration.ofSeconds(1));
    scenario
        .simulator
        .getNetwork()
        .partition(
            List.of(ClusterShape.getHostName(GATEWAY_ID)),
            List.of(ClusterShape.getHostName(getShard().leaderId())));

    assertReadingsAreAcknowledgedAfter(Duration.ofSeconds(3));
  }

  private void assertReadingsAreAcknowledgedAfter(Duration delay) {
    scenario.runLoad(delay);
    long startNanos = scenario.simulator.getNowNanos();
    scenario.runLoad(Duration.ofSeconds(1));
    assertThat(scenario.history.getMessages())
        .anyMatch(
            message ->
                message.getOrigin().partition().equals(FixedScenario.READINGS)
                    && message.isAcknowledged()
                    && message.getAcknowledgedNanos() > startNanos);
    scenario.finishExactlyOnce();
  }

  private void submitCommand(Command command) {
    getNode(GATEWAY_ID)
        .submitCommand(command, result -> assertThat(result.isOk()).as("%s", result).isTrue());
  }

  private long getCommitOffset() {
    return Objects.requireNonNull(scenario.getLeader(shardId).getReplica(shardId))
        .getCommitOffset();
  }

  private ShardInfo getShard() {
    return Objects.requireNonNull(scenario.cluster.getMetadata().getShard(shardId));
  }

  private SimulatedNode getNode(int nodeId) {
    return scenario.cluster.getNodes().get(nodeId);
  }
}
