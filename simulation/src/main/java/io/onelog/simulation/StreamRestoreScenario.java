package io.onelog.simulation;

import io.onelog.metadata.NodeRole;
import io.onelog.metadata.TieringConfig;
import io.onelog.metadata.TopicTemplate;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedLimits;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.tiering.restore.StreamRestorer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Deletes a stream and restores it, twice, while the store and a node fail. It must have all its
 * records and retained message, reuse no offset, store every new publish, and send a subscriber no
 * record again.
 */
final class StreamRestoreScenario extends FocusedScenario {
  private static final String RETAINED_TOPIC = "history/meter/state";
  private static final String TOPIC = "history/meter/value";

  /** Several backup intervals. */
  private static final Duration BACKUP_DELAY = Duration.ofSeconds(4);

  StreamRestoreScenario(Simulation simulation) {
    super("stream-restore", simulation);
  }

  @Override
  void runSteps() {
    TieringConfig tiering =
        TieringConfig.DEFAULT.withLocalRetentionMs(Draws.drawValue(random, 0, -1));
    TopicPartition partition =
        createStream(
            ClusterShape.HISTORY,
            config ->
                config.withTiering(tiering).withTemplate(TopicTemplate.parse("history/{key}/#")),
            List.of());
    ScriptedDevice subscriber = connectDevice("subscriber");
    subscriber.subscribe(Draws.drawElement(random, List.of(TOPIC, "history/+/value")));
    ScriptedDevice meter = connectDevice("meter");
    require(meter.publish(RETAINED_TOPIC, "on", true) == 0, "the retained publish was refused");
    List<String> expectedDeliveries = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      expectedDeliveries.addAll(publishValues(meter));
      require(
          meter.startExchange(TOPIC, "repeated", 60_000, false) == 0,
          "the QoS 2 publish was refused");
      expectedDeliveries.add("repeated");
      simulator.runFor(BACKUP_DELAY);
      meter.finishExchange(60_000);
      expectedDeliveries.addAll(publishValues(meter));
      waitForDeliveries(subscriber, expectedDeliveries);
      NavigableMap<Long, String> written = kafka.readAllValues(partition, 0);

      kafka.deleteTopic(partition.topic());
      simulator.runFor(
          Draws.drawDuration(
              random, Duration.ofMillis(1), SimulatedLimits.DELETED_STREAM_RETENTION.dividedBy(2)));
      restoreStream(partition);

      NavigableMap<Long, String> restored = kafka.readAllValues(partition, 0);
      require(
          restored.equals(written),
          "the restored offsets are " + restored.keySet() + ", expected " + written.keySet());
      // The backup holds this packet id, and the gateway's sequence numbers.
      require(
          meter.startExchange(TOPIC, "repeated", 60_000, false) == 0
              && meter.finishExchange(60_000) == 0,
          "the QoS 2 publish was refused");
      List<String> newValues =
          Stream.concat(Stream.of("repeated"), publishValues(meter).stream()).toList();
      Collection<String> readValues =
          kafka.readAllValues(partition, written.lastKey() + 1).values();
      require(
          List.copyOf(readValues).equals(newValues),
          "a consumer gets " + readValues.size() + " of " + newValues.size() + " new records");
      expectedDeliveries.addAll(newValues);
      waitForDeliveries(subscriber, expectedDeliveries);
    }
    simulator.runFor(SimulatedLimits.DELETED_STREAM_RETENTION.multipliedBy(2));
    require(
        kafka.readAllValues(partition, 0).firstEntry().getValue().equals("on"),
        "the first record is gone");
    ScriptedDevice reader = connectDevice("reader");
    reader.subscribe(RETAINED_TOPIC);
    waitForDeliveries(reader, List.of("on"));
  }

  private void restoreStream(TopicPartition partition) {
    List<StreamRestorer.Outcome> outcomes = new ArrayList<>();
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE));
    node.restoreStream(partition.topic(), -1, outcomes::add);
    simulator.runUntil(() -> !outcomes.isEmpty(), SETTLE_DURATION);
    require(outcomes.getFirst().result().isOk(), "the restore got " + outcomes.getFirst());
    faults.injectFault(
        Draws.drawElement(
            random, List.of(Fault.STORE_ERRORS, Fault.SLOW_STORE, Fault.STORE_OUTAGE)),
        node);
    simulator.runFor(Draws.drawDuration(random, Duration.ofMillis(1), Duration.ofMillis(500)));
    stopNodes(List.of(Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE))));
    kafka.closeConnections();
    simulation.recover();
  }

  private ScriptedDevice connectDevice(String clientId) {
    ScriptedDevice device = openDevice();
    require(device.connect(clientId, false, null) == 0, clientId + " was refused");
    return device;
  }

  private List<String> publishValues(ScriptedDevice device) {
    List<String> values = Stream.generate(this::createValue).limit(random.nextInt(5, 60)).toList();
    values.forEach(
        value -> require(device.publish(TOPIC, value, false) == 0, "a publish was refused"));
    return values;
  }

  private void waitForDeliveries(ScriptedDevice device, List<String> expected) {
    waitUntil(
        () -> device.getPayloads().equals(expected),
        () ->
            "a subscriber has "
                + device.getPayloads().size()
                + " messages, expected "
                + expected.size());
  }
}
