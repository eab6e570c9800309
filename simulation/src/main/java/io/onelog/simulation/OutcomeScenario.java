package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** A scenario in which each command of a stream with one shard must get exactly one outcome. */
abstract class OutcomeScenario extends FocusedScenario {
  private static final JsonMapper JSON = new JsonMapper();

  OutcomeScenario(String name, Simulation simulation) {
    super(name, simulation);
  }

  /** Creates the stream of the topics {@code tariffs/KEY}. */
  final TopicPartition createCommandStream() {
    return createStream(
        "tariffs",
        config ->
            config
                .withTemplate(TopicTemplate.parse("tariffs/{key}"))
                .withEvents(EventSetting.ON)
                .withDeleteUnread(true),
        List.of());
  }

  final ScriptedDevice subscribeDevice(String clientId) {
    ScriptedDevice device = connectDevice(clientId);
    require(device.subscribe("tariffs/" + clientId) == 2, "the subscription was refused");
    return device;
  }

  final void waitForOutcomes(int commandCount) {
    waitUntil(
        () -> findReportedOffsets().cardinality() == commandCount,
        () -> "offset=" + findReportedOffsets().nextClearBit(0) + " has no outcome");
  }

  final ScriptedDevice connectDevice(String clientId) {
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
