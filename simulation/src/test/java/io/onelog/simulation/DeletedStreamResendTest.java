package io.onelog.simulation;

import static io.onelog.simulation.ScriptedScenario.GATEWAY_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.Replica;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.stream.server.retained.RetainedSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A QoS 2 PUBLISH is resent after the deletion of the stream that covered its topic. */
class DeletedStreamResendTest {
  private static final String STREAM = "orders";
  private static final String TOPIC = "orders/key";
  private static final int CRASHED_GATEWAY_ID = ScriptedScenario.OTHER_GATEWAY_ID;

  private final ScriptedScenario scenario = new ScriptedScenario();
  private final ScriptedDevice subscriber = scenario.resumeSession(GATEWAY_ID, "subscriber");
  private final ScriptedDevice publisher = scenario.resumeSession(GATEWAY_ID, "publisher");

  @BeforeEach
  void startExchange() {
    scenario.kafka.createTopic(STREAM, 0, Map.of("mqtt.topic.template", "orders/{key}/#"));
    scenario.simulation.recover();
    assertThat(subscriber.subscribe("orders/#")).isEqualTo(2);
    assertThat(publisher.startExchange(TOPIC, "first", 1, false)).isZero();
    assertThat(scenario.collectPayloads(subscriber)).containsExactly("first");
    assertThat(scenario.kafka.readEndOffset(STREAM)).isOne();
  }

  @Test
  void shouldNotDeliverResentMessageAgain() {
    assertThat(resendAfterDeletion("first")).containsExactly("first");
  }

  @Test
  void shouldNotDeliverMessageAgainThatWasCommittedAfterItsConnectionEnded() {
    assertThat(publisher.finishExchange(1)).isZero();
    publisher.publishAndClose(TOPIC, "second", 1);
    assertThat(scenario.collectPayloads(subscriber)).containsExactly("first", "second");

    assertThat(resendAfterDeletion("second")).containsExactly("first", "second");
  }

  @Test
  void shouldNotDeliverResentMessageAgainAfterTakeover() {
    deleteStream();

    assertThat(resendMessage("first")).containsExactly("first");
  }

  @Test
  void shouldNotDeliverResentMessageAgainAfterFurtherConnections() {
    publisher.abort();
    deleteStream();
    scenario.resumeSession(GATEWAY_ID, "publisher").abort();
    assertThat(resendMessage("first")).containsExactly("first");

    assertThat(resendMessage("first")).containsExactly("first");
  }

  @Test
  void shouldNotDeliverResentMessageAgainAfterCrashOfItsGateway() {
    ScriptedDevice crashed = scenario.resumeSession(CRASHED_GATEWAY_ID, "publisher");
    assertThat(crashed.startExchange(TOPIC, "first", 1, true)).isZero();
    scenario.cluster.getNodes().get(CRASHED_GATEWAY_ID).getProcess().crash();
    deleteStream();

    List<String> payloads = resendMessage("first");

    assertThat(payloads).containsExactly("first");
  }

  @Test
  void shouldNotStoreResendWithoutDupInRecreatedStream() {
    publisher.abort();
    deleteStream();
    scenario.kafka.createTopic(STREAM, 0, Map.of("mqtt.topic.template", "orders/{key}/#"));

    ScriptedDevice resumed = scenario.resumeSession(GATEWAY_ID, "publisher");
    assertThat(resumed.startExchange(TOPIC, "first", 1, false)).isZero();

    assertThat(scenario.collectPayloads(subscriber)).containsExactly("first");
    assertThat(scenario.kafka.readEndOffset(STREAM)).isZero();
  }

  @Test
  void shouldKeepShardWithoutRecordsUntilItsPacketIdIsReleased() {
    assertThat(subscriber.publish(TOPIC, "retained", true)).isZero();
    deleteStream();
    scenario.simulator.runFor(Duration.ofSeconds(30));

    List<Replica> replicas = listSealedReplicas();
    assertThat(replicas).hasSize(3);
    for (Replica replica : replicas) {
      assertThat(replica.getSegments()).allMatch(segment -> segment.baseOffset() == 2);
      assertThat(((RetainedSource) replica.getStateMachine()).getRetainedTable().isUnused())
          .isTrue();
    }

    assertThat(publisher.finishExchange(1)).isZero();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    assertThat(listSealedReplicas()).isEmpty();
  }

  private List<Replica> listSealedReplicas() {
    return scenario.cluster.getNodes().stream()
        .flatMap(node -> node.listReplicaManagers().stream())
        .flatMap(manager -> manager.getReplicas().stream())
        .filter(
            replica ->
                scenario.cluster.getMetadata().isStreamDeleted(replica.getShardId().streamId()))
        .toList();
  }

  @Test
  void shouldDeliverResentMessageWhoseFirstAttemptWasLost() {
    assertThat(publisher.finishExchange(1)).isZero();

    assertThat(resendAfterDeletion("second")).containsExactly("first", "second");
  }

  @Test
  void shouldDeliverEqualMessageWhoseFirstAttemptWasLostAfterRelease() {
    publisher.abort();
    deleteStream();
    assertThat(scenario.resumeSession(GATEWAY_ID, "publisher").finishExchange(1)).isZero();

    assertThat(resendMessage("first")).containsExactly("first", "first");
  }

  @Test
  void shouldDeliverResentMessageThatDeletedStreamHadNotCommitted() {
    assertThat(publisher.finishExchange(1)).isZero();
    List<String> gatewayHosts = List.of(ClusterShape.getHostName(GATEWAY_ID));
    scenario.simulator.getNetwork().partition(gatewayHosts, List.of("node0", "node1", "node2"));
    scenario.kafka.deleteTopic(STREAM);
    publisher.publishAndClose(TOPIC, "second", 1);
    scenario.simulator.runFor(Duration.ofMillis(100));
    scenario.simulation.recover();

    assertThat(resendMessage("second")).containsExactly("first", "second");
  }

  private List<String> resendAfterDeletion(String payload) {
    publisher.abort();
    deleteStream();
    return resendMessage(payload);
  }

  private void deleteStream() {
    scenario.kafka.deleteTopic(STREAM);
    scenario.simulator.runFor(Duration.ofSeconds(2));
  }

  private List<String> resendMessage(String payload) {
    ScriptedDevice resumed = scenario.resumeSession(GATEWAY_ID, "publisher");
    assertThat(resumed.startExchange(TOPIC, payload, 1, true)).isZero();
    return scenario.collectPayloads(subscriber);
  }
}
