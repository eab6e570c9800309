package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.kafka.GroupLifecycleClient;
import io.onelog.simulation.client.kafka.LatestOffsetProbe;
import io.onelog.simulation.client.kafka.StandaloneConsumer;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.history.Event;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One fault at a time on whole nodes. Every checker runs throughout each test. */
@Tag("slow")
class FaultScenariosTest {
  private static final Duration ONE_SECOND = Duration.ofSeconds(1);
  private static final int PACKET_ID_COUNT = 65_535;

  @ParameterizedTest
  @EnumSource(
      names = {
        "POWER_LOSS",
        "POWER_LOSS_EVERYWHERE",
        "PAUSE",
        "NODE_ISOLATION",
        "SYNC_ERROR",
        "ERASED_DISK",
        "OLDER_DISK"
      })
  void shouldLoseNothingAcknowledged(Fault fault) {
    FixedScenario scenario = new FixedScenario();
    scenario.addGroupMember();
    scenario.simulation.getWorkload().addClient("probe", LatestOffsetProbe::new);
    scenario.simulation.getWorkload().setLoadEnabled(true);
    scenario.runLoad(ONE_SECOND);

    scenario.faults.injectFault(
        fault, scenario.getLeader(scenario.cluster.getShardId(FixedScenario.READINGS)));
    scenario.runLoad(Duration.ofSeconds(4));

    scenario.finishExactlyOnce();
  }

  @Test
  void shouldServeReadsAndRefuseWritesWithoutQuorum() {
    FixedScenario scenario = new FixedScenario();
    scenario.addGroupMember();
    scenario.runLoad(ONE_SECOND);
    scenario.simulation.getWorkload().setLoadEnabled(true);

    new RandomScenario(scenario.simulation).runQuorumLoss(false);

    scenario.finishExactlyOnce();
    assertThat(scenario.getCount("check.read_without_quorum")).isEqualTo(2);
  }

  /** Whether the clocks stay ambiguous depends on the two nodes that the seed draws. */
  @Test
  void shouldResumeWritesAfterQuorumLossOnceDisagreeingClocksAreCorrected() {
    assertThat(LongStream.rangeClosed(1, 16).map(this::runQuorumLossWithDisagreeingClocks))
        .contains(1L);
  }

  /** Returns how often the clocks had to be corrected. */
  private long runQuorumLossWithDisagreeingClocks(long seed) {
    FixedScenario scenario = new FixedScenario(ClusterShape.createFixedShape(), true, seed);
    scenario.runLoad(ONE_SECOND);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.faults.injectFault(Fault.CRASH, node);
      node.getHost().adjustClock(Duration.ofSeconds(5L * (node.getId() + 1)));
    }
    scenario.cluster.getNodes().forEach(scenario.faults::runNode);
    scenario.runLoad(Duration.ofSeconds(15));
    scenario.simulation.getWorkload().setLoadEnabled(true);

    new RandomScenario(scenario.simulation).runQuorumLoss(false);

    assertThat(scenario.cluster.getNodes(NodeRole.STORAGE))
        .filteredOn(SimulatedNode::isRunning)
        .hasSize(2);
    scenario.finishExactlyOnce();
    return scenario.getCount("phase.clock_correction");
  }

  /** Membership changes can produce these roles, although no initial shape has them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldResumeWritesAfterQuorumLossWhenOnlyGatewayIsStorageNode(int gatewayId) {
    List<List<NodeRole>> nodeRoles =
        new ArrayList<>(Collections.nCopies(3, List.of(NodeRole.STORAGE, NodeRole.CONTROLLER)));
    nodeRoles.set(gatewayId, List.of(NodeRole.STORAGE, NodeRole.CONTROLLER, NodeRole.GATEWAY));
    FixedScenario scenario =
        new FixedScenario(
            new ClusterShape(nodeRoles, 1, 1, 0, ClusterShape.createFixedShape().tuning()), true);
    scenario.runLoad(ONE_SECOND);
    scenario.simulation.getWorkload().setLoadEnabled(true);

    new RandomScenario(scenario.simulation).runQuorumLoss(false);

    assertThat(scenario.cluster.getNodes()).filteredOn(SimulatedNode::isRunning).hasSize(2);
    scenario.finishExactlyOnce();
  }

  @Test
  void shouldKeepGroupAndSessionWhenControllerLeaderIsLost() {
    FixedScenario scenario = new FixedScenario();
    scenario.addGroupMember();
    scenario.runLoad(ONE_SECOND);
    int controllerId = scenario.cluster.getMetadata().getControllerId();

    scenario.history.recordEvent(new Event.NodeLost(controllerId));
    scenario.faults.injectFault(Fault.POWER_LOSS, scenario.cluster.getNodes().get(controllerId));
    scenario.runLoad(Duration.ofSeconds(15));

    scenario.finishExactlyOnce();
    assertThat(scenario.getCount("onelog.kafka.group.rebalances")).isEqualTo(1);
    assertThat(scenario.getCount("onelog.session.started")).isEqualTo(1);
  }

  @Test
  void shouldRepairDamagedColdSegmentAndNeverServeIt() {
    FixedScenario scenario = new FixedScenario();
    scenario.runLoad(Duration.ofSeconds(10));
    ShardId shardId = scenario.cluster.getShardId(FixedScenario.READINGS);
    SimulatedDisk disk = scenario.getLeader(shardId).getHost().getDisk();
    String path =
        disk.listFiles().stream()
            .filter(file -> file.contains("/" + shardId + "-") && file.endsWith(".segment"))
            .skip(2)
            .findFirst()
            .orElseThrow();

    // One bit could fall in padding, or in an entry without records, which no consumer reads.
    for (long position = 0;
        position < disk.getFileSize(path);
        position += SimulatedDisk.SECTOR_BYTES) {
      disk.flipBit(path, Byte.SIZE * position);
    }
    scenario.addGroupMember();

    scenario.finishExactlyOnce();
    assertThat(scenario.getCount("onelog.replication.repairs")).isPositive();
  }

  @Test
  void shouldRefuseWritesAndServeReadsWhileDisksAreFull() {
    FixedScenario scenario = new FixedScenario();
    scenario.runLoad(ONE_SECOND);
    for (SimulatedNode node : scenario.cluster.getNodes(NodeRole.STORAGE)) {
      node.getHost().getDisk().setCapacityBytes(node.getHost().getDisk().getUsedBytes());
    }
    scenario.runLoad(Duration.ofSeconds(3));
    long acknowledgedCount = scenario.countAcknowledged();

    StandaloneConsumer consumer =
        new StandaloneConsumer(
            scenario.simulation.getWorkload().createContext("reader"),
            List.of(FixedScenario.READINGS));
    scenario.runLoad(Duration.ofSeconds(5));

    assertThat(scenario.countAcknowledged())
        .isEqualTo(acknowledgedCount)
        .isLessThan(scenario.history.getMessages().size());
    assertThat(consumer.getPositions())
        .containsEntry(
            FixedScenario.READINGS, scenario.history.getEndOffset(FixedScenario.READINGS));
    scenario.finishExactlyOnce();
  }

  @Test
  void shouldHoldRetentionForStalledGroup() {
    FixedScenario scenario =
        new FixedScenario(ClusterShape.createFixedShape().withRetentionBytes(1), true);
    scenario.addGroupMember().getContext().process().pause();
    ShardId shardId = scenario.cluster.getShardId(FixedScenario.READINGS);

    scenario.runLoad(Duration.ofSeconds(20));

    assertThat(scenario.getLeader(shardId).getReplica(shardId).getLogStartOffset()).isZero();
    scenario.finishExactlyOnce();
    scenario.simulator.runFor(Duration.ofSeconds(3));
    assertThat(scenario.getLeader(shardId).getReplica(shardId).getLogStartOffset()).isPositive();
  }

  @Test
  void shouldHoldForStoppedGroupAndApplyRewindsAcrossRecreatedTopics() {
    FixedScenario scenario = new FixedScenario();
    GroupLifecycleClient client =
        scenario.simulation.getWorkload().addClient("ledger", GroupLifecycleClient::new);

    for (int round = 0; round < 4; round++) {
      client.generateLoad();
      scenario.simulator.runFor(Duration.ofSeconds(15));
    }

    assertThat(scenario.getCount("kafka.stopped_group_holds")).isEqualTo(8);
    assertThat(scenario.getCount("kafka.rewinds")).isEqualTo(8);
  }

  @Test
  void shouldSkipNothingWhenPacketIdsWrapInBothDirections() {
    FixedScenario scenario =
        new FixedScenario(ClusterShape.createFixedShape().withRetentionBytes(1), false);
    scenario.addGroupMember();
    scenario.runLoad(ONE_SECOND);

    while (scenario.history.getEndOffset(FixedScenario.COMMANDS) < PACKET_ID_COUNT + 100) {
      IntStream.range(0, 10).forEach(_ -> scenario.producer.generateLoad());
      scenario.simulator.runFor(Duration.ofMillis(5));
    }

    scenario.finishExactlyOnce();
  }
}
