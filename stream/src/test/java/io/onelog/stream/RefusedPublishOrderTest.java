package io.onelog.stream;

import static io.onelog.stream.StreamCluster.FIRST_GATEWAY;
import static io.onelog.stream.StreamCluster.SECOND_GATEWAY;
import static io.onelog.stream.client.PublishClient.NO_PACKET_ID;
import static io.onelog.stream.client.PublishOutcome.COMMITTED;
import static io.onelog.stream.client.PublishOutcome.FENCED;
import static io.onelog.stream.client.PublishOutcome.OWNERSHIP_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.protocol.ConnectionEpochs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedPublishOrderTest {
  private static final long EPOCH_STEP = ConnectionEpochs.getNextEpoch(0, 0);

  private final StreamCluster cluster = new StreamCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldLeaveNoHoleOnceFenceOfRefusedConnectionIsCollected(boolean isRefusalLost) {
    StreamCluster.Connection refused = createConnection(FIRST_GATEWAY, 1);
    StreamCluster.Connection healthy = createConnection(FIRST_GATEWAY, 6);
    healthy.publish("first", NO_PACKET_ID);
    collectFences();
    var gateway = cluster.getProcess(FIRST_GATEWAY);
    String gatewayHost = gateway.getHost().getName();
    String leaderHost = cluster.getProcess(cluster.waitForLeader()).getHost().getName();
    List<PublishOutcome> outcomes = new ArrayList<>();

    var network = cluster.simulator.getNetwork();

    network.blockLink(leaderHost, gatewayHost);
    refused.submitPublish("refused", NO_PACKET_ID, outcomes::add);
    cluster.simulator.runFor(Duration.ofMillis(100));
    refused.setOwnershipEpoch(6 * EPOCH_STEP).submitPublish("delayed", NO_PACKET_ID, outcomes::add);
    healthy.submitPublish("second", NO_PACKET_ID, outcomes::add);
    if (!isRefusalLost) {
      network.heal();
    }
    // With only the leader's link cut, the leadership would move to a replica that has one.
    for (int nodeId = 0; nodeId < FIRST_GATEWAY; nodeId++) {
      network.blockLink(gatewayHost, cluster.getProcess(nodeId).getHost().getName());
    }
    collectFences();
    assertThat(outcomes).hasSize(isRefusalLost ? 0 : 1);
    network.heal();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(outcomes).containsExactly(OWNERSHIP_EXPIRED, OWNERSHIP_EXPIRED, COMMITTED);
    assertThat(cluster.readValues()).contains("second").doesNotContain("refused", "delayed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void shouldLeaveNoHoleBehindQos2PublishOfClosedSession(int intervalMs) {
    StreamCluster.Connection ended = createConnection(FIRST_GATEWAY, 1);
    StreamCluster.Connection healthy = createConnection(FIRST_GATEWAY, 2);
    healthy.publish("first", NO_PACKET_ID);
    String gatewayHost = cluster.getProcess(FIRST_GATEWAY).getHost().getName();
    String leaderHost = cluster.getProcess(cluster.waitForLeader()).getHost().getName();
    List<PublishOutcome> outcomes = new ArrayList<>();

    cluster.simulator.getNetwork().blockLink(leaderHost, gatewayHost);
    ended.submitPublish("fenced", 1, outcomes::add);
    if (intervalMs > 0) {
      cluster.simulator.runFor(Duration.ofMillis(intervalMs));
    }
    ended.submitPublish("later", NO_PACKET_ID, outcomes::add);
    healthy.submitPublish("second", NO_PACKET_ID, outcomes::add);
    cluster.simulator.runFor(Duration.ofMillis(100));
    cluster.simulator.getNetwork().heal();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(outcomes).containsExactly(FENCED, OWNERSHIP_EXPIRED, COMMITTED);
    assertThat(cluster.readValues()).containsExactly("first", "second");
  }

  @Test
  void shouldRefuseOvertakenBatchThatPredatesKnownRefusal() {
    StreamCluster.Connection ended = createConnection(FIRST_GATEWAY, 1);
    StreamCluster.Connection healthy = createConnection(FIRST_GATEWAY, 2);
    String largeValue = "x".repeat(StreamCluster.PUBLISH_CONFIG.frameBytes());
    healthy.publish("first", NO_PACKET_ID);
    List<PublishOutcome> outcomes = new ArrayList<>();

    cluster.delayedValue = "overtaken";
    ended.submitPublish("fenced", 1, outcomes::add);
    healthy.submitPublish(largeValue, NO_PACKET_ID, outcomes::add);
    ended.submitPublish("overtaken", NO_PACKET_ID, outcomes::add);
    cluster.waitUntil(() -> outcomes.size() == 2);
    cluster.delayedRequests.getFirst().run();
    cluster.simulator.runFor(Duration.ofMillis(100));
    cluster.delayedValue = null;
    cluster.waitUntil(() -> outcomes.size() == 3);

    assertThat(outcomes).containsExactly(FENCED, COMMITTED, OWNERSHIP_EXPIRED);
    assertThat(cluster.readValues()).containsExactly("first", largeValue);
  }

  private void collectFences() {
    StreamCluster.Connection connection =
        createConnection(SECOND_GATEWAY, 5).setOwnershipEpoch(6 * EPOCH_STEP);
    for (int second = 0; second < 130; second++) {
      assertThat(connection.publish("other", NO_PACKET_ID)).isEqualTo(COMMITTED);
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }
  }

  private StreamCluster.Connection createConnection(int gatewayId, int connectionNumber) {
    long epoch = connectionNumber * EPOCH_STEP;
    return cluster.new Connection(gatewayId, epoch, epoch).setClientKey(connectionNumber);
  }
}
