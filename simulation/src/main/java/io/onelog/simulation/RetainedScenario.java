package io.onelog.simulation;

import io.onelog.metadata.TopicTemplate;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** A scenario on retained messages, in a stream whose retention deletes every closed segment. */
abstract class RetainedScenario extends FocusedScenario {
  /** With this many values, the stream's earlier records are in closed segments. */
  private static final int FILLER_COUNT = 20;

  RetainedScenario(String name, Simulation simulation) {
    super(name, simulation);
  }

  static String formatTopic(String key) {
    return "states/" + key + "/value";
  }

  final TopicPartition createRetainedStream() {
    return createStream(
        "states",
        config -> config.withTemplate(TopicTemplate.parse("states/{key}/#")).withRetentionBytes(1),
        List.of());
  }

  /** Lets retention delete the records that no session holds. */
  final void fillStream(TopicPartition partition) {
    for (int index = 0; index < FILLER_COUNT; index++) {
      kafka.appendRecord(partition, kafka.createRecord("filler", "f".repeat(2_000)));
    }
    simulator.runFor(SETTLE_DURATION.multipliedBy(3));
  }

  final ScriptedDevice connectDevice(String clientId) {
    ScriptedDevice device = openDevice();
    require(device.connect(clientId, false, null) == 0, clientId + " was refused");
    return device;
  }

  final void publishRetained(ScriptedDevice device, String topic, String payload) {
    require(device.publish(topic, payload, true) == 0, "the publish to " + topic + " was refused");
  }
}
