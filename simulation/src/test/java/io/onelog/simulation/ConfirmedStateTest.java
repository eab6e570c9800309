package io.onelog.simulation;

import static io.onelog.simulation.ScriptedScenario.GATEWAY_ID;
import static io.onelog.simulation.ScriptedScenario.OTHER_GATEWAY_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Requires that what a response has told a client survives a fault at the instant of its arrival.
 * The disks are slower than the network, so a response that does not wait for them overtakes them.
 */
@ParameterizedClass
@EnumSource
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class ConfirmedStateTest {
  private static final Duration DISK_LATENCY = Duration.ofMillis(20);
  private static final String TOPIC = "events";
  private static final String MQTT_TOPIC = "$streams/events/key";
  private static final List<TopicPartition> PARTITIONS = List.of(FixedScenario.READINGS);

  enum Disruption {
    CLIENTS_CLOSE,
    GATEWAY_CRASH,
    NODE_0_POWER_LOSS,
    NODE_1_POWER_LOSS,
    NODE_2_POWER_LOSS,
    POWER_LOSS_EVERYWHERE
  }

  private final ScriptedScenario scenario = new ScriptedScenario();
  private final ScriptedKafkaClient kafka = scenario.kafka;
  private final Disruption disruption;

  ConfirmedStateTest(Disruption disruption) {
    this.disruption = disruption;
  }

  @BeforeEach
  void createTopic() {
    kafka.createTopic(TOPIC, 0, Map.of());
    scenario.simulation.recover();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.getHost().getDisk().setLatency(DISK_LATENCY, DISK_LATENCY.multipliedBy(2));
    }
  }

  @Test
  void shouldKeepSessionAfterConnack() {
    connectDevice();
    disruptAndRecover();

    assertThat(resumeDevice().isSessionPresent()).isTrue();
  }

  @Test
  void shouldDiscardSubscriptionAfterConnackOfCleanStart() {
    subscribeDevice();
    scenario.connectDevice(GATEWAY_ID, "device", true, null);
    disruptAndRecover();

    assertThat(deliverMessage()).isEmpty();
  }

  @Test
  void shouldPublishWillAfterConnack() {
    connectWithWill(0);
    disruptAndRecover();

    assertThat(countWills()).isOne();
  }

  @Test
  void shouldCancelDelayedWillAfterConnackOfResumption() {
    connectWithWill(10).abort();
    connectDevice();
    disruptAndRecover();

    assertThat(countWills()).isZero();
  }

  @Test
  void shouldDiscardWillAfterDisconnect() {
    disconnectDevice(connectWithWill(0), false);
    disruptAndRecover();

    assertThat(countWills()).isZero();
  }

  @Test
  void shouldEndSessionAfterDisconnectWithoutExpiry() {
    disconnectDevice(connectDevice(), true);
    disruptAndRecover();

    assertThat(resumeDevice().isSessionPresent()).isFalse();
  }

  @Test
  void shouldDeliverAfterSuback() {
    subscribeDevice();
    disruptAndRecover();

    assertThat(deliverMessage()).containsExactly("message");
  }

  @Test
  void shouldNotDeliverAfterUnsuback() {
    assertThat(subscribeDevice().unsubscribe(MQTT_TOPIC)).isZero();
    disruptAndRecover();

    assertThat(deliverMessage()).isEmpty();
  }

  @Test
  void shouldRetainMessageAfterPuback() {
    assertThat(connectDevice().publish(MQTT_TOPIC, "retained", true)).isZero();
    disruptAndRecover();

    assertThat(scenario.collectPayloads(subscribeDevice())).containsExactly("retained");
  }

  @Test
  void shouldDeleteRetainedMessageAfterPuback() {
    scenario.publishMessage(MQTT_TOPIC, "retained", true);
    assertThat(connectDevice().publish(MQTT_TOPIC, "", true)).isZero();
    disruptAndRecover();

    assertThat(scenario.collectPayloads(subscribeDevice())).isEmpty();
  }

  @Test
  void shouldStoreResentMessageOnceAfterPubrec() {
    assertThat(connectDevice().startExchange(MQTT_TOPIC, "same", 1, false)).isZero();
    disruptAndRecover();

    assertThat(kafka.readEndOffset(TOPIC)).isOne();
    assertThat(resumeDevice().startExchange(MQTT_TOPIC, "same", 1, true)).isZero();
    assertThat(kafka.readEndOffset(TOPIC)).isOne();
  }

  @Test
  void shouldReusePacketIdAfterPubcomp() {
    ScriptedDevice device = connectDevice();
    assertThat(device.startExchange(MQTT_TOPIC, "same", 1, false)).isZero();
    assertThat(device.finishExchange(1)).isZero();
    disruptAndRecover();

    assertThat(resumeDevice().startExchange(MQTT_TOPIC, "same", 1, true)).isZero();
    assertThat(kafka.readEndOffset(TOPIC)).isEqualTo(2);
  }

  @Test
  void shouldNotDeliverAgainAfterPubrel() {
    ScriptedDevice device = subscribeDevice();
    assertThat(connectOtherDevice().startExchange(MQTT_TOPIC, "first", 1, false)).isZero();
    device.awaitRelease();
    disruptAndRecover();

    assertThat(deliverMessage()).containsExactly("message");
  }

  @Test
  void shouldNotRepeatProducerId() {
    long producerId = kafka.initProducerId();
    disruptAndRecover();

    assertThat(kafka.initProducerId()).isNotEqualTo(producerId);
  }

  @Test
  void shouldRecognizeRetryAfterProduce() {
    long producerId = kafka.initProducerId();
    SimpleRecord record = kafka.createRecord("key", "value");
    produceRecord(producerId, record);
    disruptAndRecover();

    assertThat(kafka.readEndOffset(TOPIC)).isOne();
    produceRecord(producerId, record);
    assertThat(kafka.readEndOffset(TOPIC)).isOne();
  }

  @Test
  void shouldKeepLogStartAfterDeleteRecords() {
    produceRecord(-1, kafka.createRecord("key", "value"));
    kafka.deleteRecords(TOPIC, 1);
    disruptAndRecover();

    assertThat(kafka.readStartOffset(TOPIC)).isOne();
  }

  @Test
  void shouldKeepOffsetAfterCommit() {
    kafka.commitOffset(TOPIC, 0);
    disruptAndRecover();

    assertThat(kafka.readCommittedOffset(TOPIC)).isZero();
  }

  @Test
  void shouldDiscardOffsetAfterDeleteGroups() {
    kafka.commitOffset(TOPIC, 0);
    kafka.deleteGroup();
    disruptAndRecover();

    assertThat(kafka.readCommittedOffset(TOPIC)).isNegative();
  }

  @Test
  void shouldNotRepeatGenerationAfterSyncGroup() {
    JoinGroupResponseData joined = kafka.joinGroup();
    kafka.syncGroup(joined, PARTITIONS);
    disruptAndRecover();

    assertThat(kafka.joinGroup().generationId()).isGreaterThan(joined.generationId());
  }

  @Test
  void shouldKeepAssignmentAfterSyncGroup() {
    JoinGroupResponseData joined = kafka.joinGroup();
    kafka.syncGroup(joined, PARTITIONS);
    disruptAndRecover();

    assertThat(kafka.syncGroup(joined, List.of())).isEqualTo(PARTITIONS);
  }

  @Test
  void shouldDiscardMemberAfterLeaveGroup() {
    JoinGroupResponseData joined = kafka.joinGroup();
    kafka.syncGroup(joined, PARTITIONS);
    kafka.leaveGroup(joined);
    disruptAndRecover();

    assertThat(kafka.sendHeartbeat(joined)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void shouldKeepMemberEpochAfterConsumerHeartbeat() {
    int memberEpoch = kafka.sendConsumerHeartbeat(0).memberEpoch();
    disruptAndRecover();

    assertThat(memberEpoch).isPositive();
    assertThat(kafka.sendConsumerHeartbeat(memberEpoch).errorCode()).isZero();
  }

  @Test
  void shouldDiscardConsumerMemberAfterItsLeave() {
    int memberEpoch = kafka.sendConsumerHeartbeat(0).memberEpoch();
    assertThat(kafka.sendConsumerHeartbeat(-1).errorCode()).isZero();
    disruptAndRecover();

    assertThat(kafka.sendConsumerHeartbeat(memberEpoch).errorCode()).isNotZero();
  }

  @Test
  void shouldKeepSettingAfterAlterConfigs() {
    kafka.changeSetting(TOPIC, "max.message.bytes", "1000");
    disruptAndRecover();

    SimpleRecord record = kafka.createRecord("key", "x".repeat(2_000));
    assertThat(kafka.produceRecord(kafka.getLeaderId(TOPIC), TOPIC, -1, record).errorCode())
        .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
  }

  @Test
  void shouldDiscardTopicAfterDeleteTopics() {
    kafka.deleteTopic(TOPIC);
    disruptAndRecover();

    assertThat(scenario.cluster.getMetadata().getStreamByName(TOPIC)).isNull();
  }

  private void disruptAndRecover() {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    switch (disruption) {
      case CLIENTS_CLOSE -> {}
      case GATEWAY_CRASH -> nodes.get(GATEWAY_ID).getProcess().crash();
      case NODE_0_POWER_LOSS -> nodes.get(0).getHost().losePower();
      case NODE_1_POWER_LOSS -> nodes.get(1).getHost().losePower();
      case NODE_2_POWER_LOSS -> nodes.get(2).getHost().losePower();
      case POWER_LOSS_EVERYWHERE -> nodes.forEach(node -> node.getHost().losePower());
    }
    kafka.closeConnections();
    scenario.devices.forEach(ScriptedDevice::abort);
    scenario.simulator.runFor(Duration.ofSeconds(2));
    scenario.simulation.recover();
  }

  private ScriptedDevice connectDevice() {
    return scenario.resumeSession(GATEWAY_ID, "device");
  }

  private ScriptedDevice connectOtherDevice() {
    return scenario.resumeSession(OTHER_GATEWAY_ID, "other");
  }

  private ScriptedDevice resumeDevice() {
    return scenario.resumeSession(OTHER_GATEWAY_ID, "device");
  }

  private ScriptedDevice connectWithWill(int delaySeconds) {
    return scenario.connectDevice(
        GATEWAY_ID, "device", false, new ScriptedDevice.Will(MQTT_TOPIC, delaySeconds));
  }

  /** DISCONNECT has no response, so it needs time to reach a disk if no node survives. */
  private void disconnectDevice(ScriptedDevice device, boolean endsSession) {
    device.disconnect(endsSession);
    if (disruption == Disruption.POWER_LOSS_EVERYWHERE) {
      scenario.simulator.runFor(DISK_LATENCY.multipliedBy(10));
    }
  }

  private ScriptedDevice subscribeDevice() {
    ScriptedDevice device = connectDevice();
    assertThat(device.subscribe(MQTT_TOPIC)).isEqualTo(2);
    return device;
  }

  /** Publishes a message, and returns what the device receives when it then resumes. */
  private List<String> deliverMessage() {
    scenario.publishMessage(MQTT_TOPIC, "message", false);
    return scenario.collectPayloads(resumeDevice());
  }

  private long countWills() {
    scenario.simulator.runFor(Duration.ofSeconds(60));
    return kafka.readEndOffset(TOPIC);
  }

  private void produceRecord(long producerId, SimpleRecord record) {
    assertThat(kafka.produceRecord(kafka.getLeaderId(TOPIC), TOPIC, producerId, record).errorCode())
        .isZero();
  }
}
