package io.onelog.stream;

import static io.onelog.stream.StreamCluster.FIRST_GATEWAY;
import static io.onelog.stream.StreamCluster.SECOND_GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamConfig;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.server.shard.DeletionOffsetSource;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleGatewayTest {
  private static final String BILLING_TOPIC = "$streams/billing/d1";
  private static final ShardId CATCH_ALL_SHARD = new ShardId(3, 0);
  private static final Command CREATE_BILLING =
      new Command.CreateStream("billing", 1, StreamConfig.createDefault("billing"), false);

  /** The first seed with which different nodes lead the controller and the catch-all shard. */
  private final StreamCluster cluster =
      LongStream.rangeClosed(1, 20)
          .mapToObj(StreamCluster::new)
          .filter(
              each ->
                  getControllerId(each)
                      != each.metadata.getLatestMetadata().getLeaderId(CATCH_ALL_SHARD))
          .findFirst()
          .orElseThrow();

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void shouldRefuseTopicOfCreatedStreamFromGatewayWithoutController(int partitionSeconds) {
    // Otherwise the controller's leadership moves to a voter that the gateway reaches.
    cluster.metadata.getConsensus().disableTransfers();
    cluster
        .simulator
        .getNetwork()
        .partition(
            List.of(getHostName(FIRST_GATEWAY)), List.of(getHostName(getControllerId(cluster))));
    cluster.simulator.runFor(Duration.ofSeconds(partitionSeconds));

    cluster.metadata.executeCommand(SECOND_GATEWAY, CREATE_BILLING);

    assertThat(publish("other")).isEqualTo(PublishOutcome.COMMITTED);
    assertThat(publish(BILLING_TOPIC)).isEqualTo(PublishOutcome.OWNERSHIP_EXPIRED);
    assertThat(publish("other"))
        .as("a publish behind the refused one")
        .isEqualTo(PublishOutcome.OWNERSHIP_EXPIRED);
    assertThat(cluster.waitForLeaderReplica(CATCH_ALL_SHARD).getEndOffset()).isOne();
  }

  @Test
  void shouldMovePublishThatWasInFlightDuringCreation() {
    Publication publication = resolveToCatchAll(BILLING_TOPIC);
    int streamId = (int) cluster.metadata.executeCommand(SECOND_GATEWAY, CREATE_BILLING).value();

    assertThat(publish(publication)).isEqualTo(PublishOutcome.COMMITTED);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    assertThat(publish(publication)).isEqualTo(PublishOutcome.COMMITTED);

    assertThat(cluster.waitForLeaderReplica(CATCH_ALL_SHARD).getEndOffset()).isZero();
    assertThat(cluster.waitForLeaderReplica(new ShardId(streamId, 0)).getEndOffset()).isEqualTo(2);
  }

  @Test
  void shouldKeepOffsetAtWhichTopicsOfDeletedBuiltInStreamBegin() {
    int readingsId = cluster.shard.streamId();
    publish("other");
    cluster.metadata.executeCommand(FIRST_GATEWAY, new Command.DeleteStream(readingsId));
    assertThat(publish("devices/d1/readings")).isEqualTo(PublishOutcome.COMMITTED);

    cluster.restartAllAfterPowerLoss();

    DeletionOffsetSource shard =
        (DeletionOffsetSource) cluster.waitForLeaderReplica(CATCH_ALL_SHARD).getStateMachine();
    assertThat(shard.getDeletionOffset(readingsId)).isOne();
  }

  private static int getControllerId(StreamCluster cluster) {
    return cluster.metadata.getNode(0).getClient().getMetadata().getControllerId();
  }

  private String getHostName(int nodeId) {
    return cluster.getProcess(nodeId).getHost().getName();
  }

  private Publication resolveToCatchAll(String topic) {
    Publication publication =
        new Publication()
            .setSender(7, 1, 1)
            .setMessage(new MqttMessage(topic, 1, false, new byte[1], MessageProperties.NONE));
    assertThat(cluster.getClient(FIRST_GATEWAY).resolve(publication)).isEqualTo(CATCH_ALL_SHARD);
    return publication;
  }

  private PublishOutcome publish(String topic) {
    return publish(resolveToCatchAll(topic));
  }

  private PublishOutcome publish(Publication publication) {
    return cluster.waitForResult(
        done ->
            cluster
                .getClient(FIRST_GATEWAY)
                .publish(
                    CATCH_ALL_SHARD,
                    publication,
                    PublishClient.NO_SESSION,
                    1,
                    PublishClient.NO_PACKET_ID,
                    (_, outcome) -> done.accept(outcome),
                    0));
  }
}
