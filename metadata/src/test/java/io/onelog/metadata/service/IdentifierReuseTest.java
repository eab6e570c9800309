package io.onelog.metadata.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the controller issues after an accepted loss has rolled its log back. */
class IdentifierReuseTest extends ClusterTestBase {
  private static final Duration GAP = Duration.ofSeconds(2);
  private static final int GATEWAY_ID = 3;

  private record Identifiers(long producerId, long streamId, long incarnation, int leaderEpoch) {}

  @Test
  void shouldIssueNoIdentifierOfLostEntriesAgain() {
    cluster.startVoters();
    simulator.runFor(GAP);
    crashNode(2);
    simulator.runFor(GAP);
    SimulatedDisk.Image copy = getDisk(1).copyImage();
    int entryCount = cluster.getConsensus().getEntryCount();
    Identifiers lost = issueIdentifiers();

    List.of(0, 1, GATEWAY_ID).forEach(this::crashNode);
    getDisk(1).restoreImage(copy);
    cluster.getConsensus().rollBackLogs(entryCount);
    List.of(1, 2).forEach(cluster::startNode);
    simulator.runFor(GAP);
    cluster.getNode(2).getClient().stopWaitingFor(List.of(0));
    cluster.waitUntilReady();
    Identifiers issued = issueIdentifiers();

    assertThat(issued.producerId()).isGreaterThan(lost.producerId());
    assertThat(issued.streamId()).isGreaterThan(lost.streamId());
    assertThat(issued.incarnation()).isGreaterThan(lost.incarnation());
    assertThat(issued.leaderEpoch()).isGreaterThan(lost.leaderEpoch() + ShardInfo.LOSS_EPOCH_STEP);
  }

  private Identifiers issueIdentifiers() {
    Command creation =
        new Command.CreateStream("orders", 1, StreamConfig.createDefault("orders"), false);
    return new Identifiers(
        cluster.executeCommand(1, new Command.AllocateProducerIds(1)).value(),
        cluster.executeCommand(1, creation).value(),
        startAndRegister(GATEWAY_ID).getClient().getIncarnation(),
        requireNonNull(cluster.getNode(1).getClient().getMetadata().getShard(SHARD)).leaderEpoch());
  }
}
