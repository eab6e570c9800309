package io.onelog.simulation;

import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedLimits;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * The will of every accepted CONNECT is retained whole, those wills stay within their key's limit,
 * and no reservation outlives its will.
 */
final class RetainedWillScenario extends RetainedScenario {
  private static final int QUOTA_EXCEEDED = 0x97;
  private static final int DEVICE_COUNT = 8;

  /** Twice the limit of publishes. */
  private static final int KEY_LIMIT_BYTES = SimulatedLimits.RETAINED_BYTES / 8;

  private static final List<Fault> NODE_FAULTS =
      List.of(Fault.CRASH, Fault.QUICK_RESTART, Fault.POWER_LOSS, Fault.BRIEF_PAUSE);

  private final int payloadBytes = random.nextInt(300, 800);

  RetainedWillScenario(Simulation simulation) {
    super("retained-will", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createRetainedStream();
    int acceptedCount = retainWills(partition, "a");

    // This CONNECT meets a fault at any stage of its reservation.
    ScriptedDevice interrupted = openDevice();
    interrupted.sendConnect("interrupted", true, createWill("interrupted"));
    simulator.runFor(Duration.ofNanos(random.nextLong(Duration.ofMillis(10).toNanos())));
    injectFault();
    interrupted.abort();
    simulator.runFor(SETTLE_DURATION);
    simulation.recover();
    connectDevice("interrupted").disconnect(true);
    simulator.runFor(Duration.ofMinutes(1));
    deleteMessages(Set.of(createWill("interrupted").topic()));

    int laterCount = retainWills(partition, "b");
    require(laterCount == acceptedCount, laterCount + " wills fit, expected " + acceptedCount);
  }

  /** Returns the number of wills that were accepted. It then deletes them. */
  private int retainWills(TopicPartition partition, String prefix) {
    Map<String, String> payloadsByTopic = new TreeMap<>();
    List<ScriptedDevice> devices = new ArrayList<>();
    for (int index = 0; index < DEVICE_COUNT; index++) {
      ScriptedDevice device = openDevice();
      ScriptedDevice.Will will = createWill(prefix + index);
      int reasonCode = device.connect(prefix + index, true, will);
      require(reasonCode == 0 || reasonCode == QUOTA_EXCEEDED, "reasonCode=" + reasonCode);
      if (reasonCode == 0) {
        devices.add(device);
        payloadsByTopic.put(will.topic(), will.payload());
      }
    }
    require(
        !devices.isEmpty() && devices.size() * payloadBytes <= KEY_LIMIT_BYTES,
        devices.size() + " wills of payloadBytes=" + payloadBytes + " were accepted");
    devices.forEach(ScriptedDevice::abort);
    simulator.runFor(SETTLE_DURATION);
    injectFault();
    simulator.runFor(SETTLE_DURATION);
    simulation.recover();
    fillStream(partition);

    ScriptedDevice subscriber = connectDevice("subscriber");
    subscriber.subscribe("states/shared/#");
    waitUntil(
        () -> Set.copyOf(subscriber.getPayloads()).equals(Set.copyOf(payloadsByTopic.values())),
        () -> subscriber.getPayloads().size() + " wills are retained, expected " + devices.size());
    subscriber.disconnect(true);
    deleteMessages(payloadsByTopic.keySet());
    return devices.size();
  }

  private ScriptedDevice.Will createWill(String clientId) {
    return new ScriptedDevice.Will(
        "states/shared/" + clientId, 0, clientId + "x".repeat(payloadBytes), true);
  }

  private void deleteMessages(Set<String> topics) {
    ScriptedDevice publisher = connectDevice("publisher");
    topics.forEach(topic -> publishRetained(publisher, topic, ""));
    publisher.disconnect(true);
  }

  private void injectFault() {
    faults.injectFault(
        Draws.drawElement(random, NODE_FAULTS), Draws.drawElement(random, cluster.getNodes()));
  }
}
