package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.PlacementConfig;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three voters and one standby node, with the default repair delay of 30 minutes. */
class VoterReplacementTest extends ClusterTestBase {
  private static final Duration REPAIR_DELAY = PlacementConfig.DEFAULT.repairDelay();

  @BeforeEach
  void startCluster() {
    cluster.startVoters();
    cluster.startNode(ClusterMetadataBuilder.createDescriptor(3, NodeRole.CONTROLLER));
    cluster.waitUntilReady();
  }

  @Test
  void shouldRestartDelayWhenNodeReturnsAfter15MinutesButNotWhenLeaderChanges() {
    crashNode(2);
    simulator.runFor(Duration.ofMinutes(15));
    startAndRegister(2);
    simulator.runFor(TIMEOUT);
    crashNode(2);
    simulator.runFor(REPAIR_DELAY.minusMinutes(1));
    int leaderId = cluster.getControllerLeaderId();
    isolateNode(leaderId);
    simulator.runFor(TIMEOUT);
    simulator.getNetwork().heal();
    simulator.runFor(TIMEOUT);
    assertThat(getMetadata().getMembership().replacements()).isEmpty();

    simulator.runFor(Duration.ofMinutes(1));

    assertThat(getMetadata().getMembership().voters().voterIds()).containsExactly(0, 1, 3);
    crashNode(0);
    simulator.runFor(TIMEOUT);
    assertThat(cluster.executeCommand(1, new Command.Barrier()).isOk()).isTrue();
  }
}
