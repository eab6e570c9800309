package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.remote.UploadableLog;
import io.onelog.replication.testing.SimulatedReplicationCluster;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A task of the object store holds a slot until its callback has run. */
class UploadableLogTest {
  private final TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());

  @Test
  void shouldRefuseConfirmationAfterLeadershipHasEnded() {
    int leaderId = cluster.getLeaderId();
    SimulatedReplicationCluster.StorageNode node = cluster.getNode(leaderId);
    UploadableLog log = node.replication().listUploadableLogs().getFirst();
    cluster.isolateNode(leaderId);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.getSimulator().getNetwork().heal();
    cluster.runUntil(() -> !log.isLeader());
    List<Boolean> results = new ArrayList<>();

    node.process().execute(() -> log.confirmLeadership(results::add));

    cluster.runFor(Duration.ofSeconds(20));
    assertThat(results).containsExactly(false);
  }
}
