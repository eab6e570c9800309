package io.onelog.stream;

import static io.onelog.stream.client.PublishClient.NO_PACKET_ID;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamConfig;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.retained.RetainedSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetainedTransferTest {
  private final StreamCluster cluster = new StreamCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRemoveEarlierMessagesOfTopicsWhenTheirStreamIsDeleted(boolean losesPower) {
    List<String> topics = List.of("$streams/alarms/a", "$streams/alarms/b", "other");
    topics.forEach(this::publishRetained);
    executeCommand(
        new Command.CreateStream("alarms", 1, StreamConfig.createDefault("alarms"), false));
    if (losesPower) {
      cluster.restartAllAfterPowerLoss();
      cluster.simulator.runFor(Duration.ofSeconds(10));
    }
    assertThat(listCatchAllTopics()).isEqualTo(topics);

    executeCommand(new Command.DeleteStream(getStreamId("alarms")));
    publishRetained("$streams/alarms/b");

    assertThat(listCatchAllTopics()).containsExactly("$streams/alarms/b", "other");
    cluster.restartAllAfterPowerLoss();
    assertThat(listCatchAllTopics()).containsExactly("$streams/alarms/b", "other");
  }

  private void executeCommand(Command command) {
    assertThat(cluster.metadata.executeCommand(0, command).isOk()).isTrue();
    cluster.simulator.runFor(Duration.ofMillis(200));
  }

  private int getStreamId(String name) {
    return requireNonNull(cluster.metadata.getLatestMetadata().getStreamByName(name)).id();
  }

  private void publishRetained(String topic) {
    PublishClient client = cluster.getClient(StreamCluster.FIRST_GATEWAY);
    Publication publication =
        new Publication()
            .setMessage(new MqttMessage(topic, 1, true, new byte[1], MessageProperties.NONE));
    ShardId shard = requireNonNull(client.resolve(publication));
    PublishOutcome outcome =
        cluster.waitForResult(
            done ->
                assertThat(
                        client.publish(
                            shard,
                            publication,
                            1,
                            1,
                            NO_PACKET_ID,
                            (_, result) -> done.accept(result),
                            0))
                    .isTrue());
    assertThat(outcome).isEqualTo(PublishOutcome.COMMITTED);
  }

  private List<String> listCatchAllTopics() {
    List<String> topics = new ArrayList<>();
    var source =
        (RetainedSource)
            cluster.waitForLeaderReplica(new ShardId(getStreamId("mqtt"), 0)).getStateMachine();
    for (String filter : List.of("$streams/#", "#")) {
      source
          .getRetainedTable()
          .scanMessages(filter, "", Long.MAX_VALUE, 10, each -> topics.add(each.message().topic()));
    }
    return topics;
  }
}
