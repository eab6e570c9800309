package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import io.onelog.session.SessionConfig;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.fault.Fault;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** Each command that retention or compaction removes from a backlog has exactly one outcome. */
final class DeletedCommandScenario extends FocusedScenario {
  private static final String CLIENT_ID = "charger";
  private static final JsonMapper JSON = new JsonMapper();

  DeletedCommandScenario(Simulation simulation) {
    super("deleted-commands", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition =
        createStream(
            "orders",
            config ->
                config
                    .withTemplate(TopicTemplate.parse("orders/{key}"))
                    .withEvents(EventSetting.ON)
                    .withDeleteUnread(true),
            List.of());
    ScriptedDevice subscriber = connectDevice(CLIENT_ID);
    require(subscriber.subscribe("orders/" + CLIENT_ID) == 2, "the subscription was refused");
    subscriber.disconnect(false);
    int inboxCapacity = SessionConfig.Limits.DEFAULT.inboxCapacity();
    int commandCount = inboxCapacity + random.nextInt(300, 400);
    ScriptedDevice publisher = connectDevice("dispatch");
    for (int index = 0; index < commandCount; index++) {
      require(publisher.publish("orders/" + CLIENT_ID, "command", false) == 0, "a publish failed");
    }
    simulator.runFor(SETTLE_DURATION);
    if (random.nextBoolean()) {
      kafka.deleteRecords(partition.topic(), random.nextInt(inboxCapacity + 1, commandCount));
    } else {
      kafka.changeSetting(partition.topic(), "cleanup.policy", "compact");
      kafka.changeSetting(partition.topic(), "max.compaction.lag.ms", "1000");
      waitUntil(
          () ->
              kafka.readValues(partition, kafka.readStartOffset(partition.topic())).size()
                  < commandCount - inboxCapacity,
          () -> "no pass has completed");
    }
    simulator.runFor(
        Draws.drawDuration(random, SETTLE_DURATION.dividedBy(10), SETTLE_DURATION.multipliedBy(2)));
    faults.injectFault(Fault.CRASH, Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE)));
    simulator.runFor(SETTLE_DURATION);
    simulation.recover();
    connectDevice(CLIENT_ID);
    waitUntil(
        () -> findReportedOffsets().cardinality() == commandCount,
        () -> "offset=" + findReportedOffsets().nextClearBit(0) + " has no outcome");
  }

  private ScriptedDevice connectDevice(String clientId) {
    ScriptedDevice device = openDevice();
    require(device.connect(clientId, false, null) == 0, clientId + " was refused");
    return device;
  }

  private BitSet findReportedOffsets() {
    simulator.runFor(SETTLE_DURATION);
    BitSet offsets = new BitSet();
    for (JsonNode event : readOutcomes()) {
      int offset = event.get("offset").asInt();
      int endOffset = event.path("end_offset").asInt(offset + 1);
      require(offsets.get(offset, endOffset).isEmpty(), event + " is a second outcome");
      offsets.set(offset, endOffset);
    }
    return offsets;
  }

  private List<JsonNode> readOutcomes() {
    StreamInfo stream =
        requireNonNull(cluster.getMetadata().getStream(StreamKind.DELIVERY_EVENTS_ID));
    List<JsonNode> events = new ArrayList<>();
    try {
      for (int index = 0; index < stream.getShardCount(); index++) {
        for (String value :
            kafka.readValues(new TopicPartition(stream.name(), index), 0).values()) {
          events.add(JSON.readTree(value));
        }
      }
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    return events;
  }
}
