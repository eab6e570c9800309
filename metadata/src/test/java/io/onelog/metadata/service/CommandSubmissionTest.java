package io.onelog.metadata.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.Calibration;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandSubmissionTest extends ClusterTestBase {
  @Test
  void shouldCoalesceCommitsAndKeepTheirOrder() {
    cluster.startVoters();
    MetadataClient gateway = startAndRegister(3).getClient();
    int entryCount = cluster.getConsensus().getEntryCount();
    List<CommandResult> results = new ArrayList<>();
    for (int offset = 1; offset <= 1000; offset++) {
      cluster.getNode(1).getClient().submit(createCommit(offset), results::add);
      simulator.runFor(Duration.ofMillis(1));
    }
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(results).hasSize(1000).allMatch(CommandResult::isOk);
    assertThat(cluster.getConsensus().getEntryCount() - entryCount).isLessThanOrEqualTo(52);
    assertThat(requireNonNull(cluster.getNode(2).getClient().getGroups().getGroup("g")).offsets())
        .isEqualTo(createCommit(1000).offsets());
    assertThat(gateway.getGroups().getGroups()).isEmpty();
  }

  @Test
  void shouldRefuseCommandsBeyondQueueCapacityAndSizeLimit() {
    MetadataClient client = cluster.startNode(0).getClient();
    List<Status> statuses = new ArrayList<>();
    for (int count = 0; count <= MetadataConfig.DEFAULT.maxQueuedCommands(); count++) {
      client.submit(new Command.Barrier(), result -> statuses.add(result.status()));
    }
    client.submit(
        new Command.DeleteGroup("g".repeat(3 << 20)), result -> statuses.add(result.status()));
    assertThat(statuses).isEmpty();
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(statuses).containsExactly(Status.OVERLOADED, Status.LIMIT_EXCEEDED);
    simulator.runFor(TIMEOUT);
    assertThat(Collections.frequency(statuses, Status.TIMEOUT))
        .isEqualTo(MetadataConfig.DEFAULT.maxQueuedCommands());
  }

  @Test
  void shouldExpireGroupByRunningTimeAndNotByWallClock() {
    SimulatedMetadataCluster expiring =
        new SimulatedMetadataCluster(
            simulator,
            3,
            MetadataConfig.DEFAULT
                .withClusterSettings(SETTINGS)
                .withGroupRetention(Duration.ofSeconds(20)));
    expiring.startVoters();
    expiring.executeCommand(0, createCommit(1));
    expiring
        .getRunningNodes()
        .forEach(node -> node.process().getHost().adjustClock(Duration.ofDays(30)));
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(expiring.getNode(1).getClient().getGroups().getGroups()).hasSize(1);
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(expiring.getNode(1).getClient().getGroups().getGroups()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100})
  void shouldKeepBrieflyActiveGroupsForConfiguredRetentionAndCountEach(int retentionSeconds) {
    Duration retention = Duration.ofSeconds(retentionSeconds);
    SimulatedMetadataCluster expiring =
        new SimulatedMetadataCluster(
            simulator,
            3,
            MetadataConfig.DEFAULT.withClusterSettings(SETTINGS).withGroupRetention(retention));
    expiring.startVoters();
    for (String groupId : List.of("a", "b")) {
      expiring.executeCommand(0, new Command.CommitOffsets(groupId, -1, createCommit(1).offsets()));
    }
    SimulatedMetadataCluster.Node leader = expiring.getNode(expiring.getControllerLeaderId());
    var expiredGroups = leader.getEnvironment().metrics().counter("onelog.metadata.groups.expired");

    simulator.runFor(retention.minusSeconds(2));
    assertThat(leader.getClient().getGroups().getGroups()).hasSize(2);
    assertThat(expiredGroups.count()).isZero();

    simulator.runFor(retention.dividedBy(2));
    assertThat(leader.getClient().getGroups().getGroups()).isEmpty();
    assertThat(expiredGroups.count()).isEqualTo(2);
  }

  @Test
  void shouldCountGroupActivityWhileClocksDisagree() {
    SimulatedMetadataCluster unsynchronized =
        new SimulatedMetadataCluster(
            simulator,
            3,
            MetadataConfig.DEFAULT
                .withClusterSettings(SETTINGS)
                .withGroupExpiry(Duration.ofSeconds(5), Duration.ofSeconds(20)));
    unsynchronized.startVoters();
    Calibration noAgreement = new Calibration(0, 0, 0, 0, 0, 0, false, false);
    unsynchronized
        .getRunningNodes()
        .forEach(node -> node.process().getClock().setCalibration(noAgreement));
    unsynchronized.executeCommand(0, createCommit(1));

    for (boolean isProvisional : new boolean[] {true, false}) {
      simulator.runFor(Duration.ofSeconds(12));
      unsynchronized.executeCommand(0, createCommit(1));
      assertThat(unsynchronized.getNode(0).getClient().getGroups().getGroups())
          .extracting(group -> group.protection().isProvisional())
          .containsExactly(isProvisional);
    }
  }

  @Test
  void shouldNotSendCommandAgainAfterItsTimeout() {
    cluster.startVoters();
    SimulatedMetadataCluster.Node node = startAndRegister(3);
    for (int voterId = 0; voterId < 3; voterId++) {
      simulator
          .getNetwork()
          .blockLink(
              cluster.getNode(voterId).process().getHost().getName(),
              node.process().getHost().getName());
    }
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.executeCommand(3, new Command.DeleteGroup("g")).status())
        .isEqualTo(Status.TIMEOUT);
    assertThat(cluster.executeCommand(0, createCommit(1)).isOk()).isTrue();

    simulator.getNetwork().heal();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(cluster.executeCommand(3, new Command.ProtectGroup("g")).status())
        .isEqualTo(Status.OK);
  }

  /**
   * A link flaps: the queued command is sent just before its timeout, and waits in the socket
   * buffer.
   */
  @Test
  void shouldNotApplySentCommandAfterItsTimeout() {
    cluster.startVoters();
    startAndRegister(3);
    List<Integer> deletingMarginsMs = new ArrayList<>();

    for (int marginMs = 100; marginMs <= 1500; marginMs += 50) {
      if (isGroupDeletedAfterTimeout(Duration.ofMillis(marginMs))) {
        deletingMarginsMs.add(marginMs);
      }
    }

    assertThat(deletingMarginsMs).isEmpty();
  }

  /**
   * Node 3's links return {@code margin} before the timeout, until an earlier command is answered.
   */
  private boolean isGroupDeletedAfterTimeout(Duration margin) {
    Runnable partition =
        () ->
            simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    partition.run();
    cluster.getNode(3).getClient().submit(new Command.DeleteGroup("other"), _ -> partition.run());
    simulator.runFor(Duration.ofMillis(50));
    cluster
        .getNode(0)
        .process()
        .schedule(
            MetadataConfig.DEFAULT.commandTimeout().minus(margin), simulator.getNetwork()::heal);
    Status status = cluster.executeCommand(3, new Command.DeleteGroup("g")).status();
    assertThat(cluster.executeCommand(0, createCommit(1)).isOk()).isTrue();

    simulator.getNetwork().heal();
    simulator.runFor(TIMEOUT);
    return status == Status.TIMEOUT
        && cluster.getNode(0).getClient().getGroups().getGroup("g") == null;
  }

  private static Command.CommitOffsets createCommit(long offset) {
    return new Command.CommitOffsets("g", -1, Map.of(SHARD, new CommittedOffset(offset, -1, "")));
  }
}
