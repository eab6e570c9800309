package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.metadata.StreamKind;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.SensorEvent;
import io.onelog.simulation.history.SensorHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Through splits, deletions and changes of the setting, a sensor's record has at most one outcome
 * for each subscriber, which agrees with what that subscriber has received. If the stream always
 * has outcomes, each record that it has received has one.
 */
final class SensorOutcomeChecker extends Checker {
  private record Delivery(String clientId, int shardIndex, long offset) {}

  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final Set<SensorEvent.RecordRead> records = new LinkedHashSet<>();
  private final Map<String, Set<SensorEvent.Reading>> readingsBySubscriber = new TreeMap<>();
  private final Map<Delivery, JsonNode> outcomes = new HashMap<>();
  private @Nullable EventStreamReader reader;
  private boolean alwaysHasOutcomes;

  SensorOutcomeChecker(SimulatedCluster cluster, Coverage coverage) {
    super("sensor-outcomes");
    this.cluster = cluster;
    this.coverage = coverage;
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case SensorEvent.SubscribersAdded added -> {
        alwaysHasOutcomes = added.alwaysHasOutcomes();
        added.clientIds().forEach(id -> readingsBySubscriber.put(id, new HashSet<>()));
        reader =
            new EventStreamReader(cluster, StreamKind.DELIVERY_EVENTS_ID, this, this::addOutcome);
      }
      case SensorEvent.RecordRead read -> records.add(read);
      case SensorEvent.Received received when reader != null ->
          requireNonNull(readingsBySubscriber.get(received.clientId())).add(received.reading());
      default -> {}
    }
  }

  @Override
  public @Nullable String findObligation() {
    if (reader == null) {
      return null;
    }
    String unread = reader.findUnreadShard();
    if (unread != null || !reader.isComplete() || !alwaysHasOutcomes) {
      return unread;
    }
    for (SensorEvent.RecordRead record : records) {
      for (var subscriber : readingsBySubscriber.entrySet()) {
        if (isOnlyCopy(record)
            && subscriber.getValue().contains(record.reading())
            && findOutcome(subscriber.getKey(), record) == null) {
          return subscriber.getKey() + " has received " + record + ", which has no outcome";
        }
      }
    }
    return null;
  }

  @Override
  public void checkHistory() {
    for (SensorEvent.RecordRead record : records) {
      readingsBySubscriber.forEach(
          (clientId, readings) -> {
            JsonNode event = findOutcome(clientId, record);
            if (event != null) {
              checkOutcome(event, record, readings.contains(record.reading()));
            }
          });
    }
  }

  /** The subscribers acknowledge everything, so only a deletion ends a delivery otherwise. */
  private void checkOutcome(JsonNode event, SensorEvent.RecordRead record, boolean isReceived) {
    boolean isDeleted = event.path("reason").asText().equals("deleted");
    boolean isTrue =
        switch (event.get("outcome").asText()) {
          case "delivered" -> isReceived;
          case "unconfirmed" -> isDeleted;
          case "dropped" -> isDeleted && !(isReceived && isOnlyCopy(record));
          default -> false;
        };
    require(isTrue, event, " contradicts isReceived=", isReceived, " of ", record);
    coverage.increment("outcome.sensor_outcomes_checked");
  }

  private void addOutcome(JsonNode event) {
    String clientId = event.path("client_id").asText();
    if (readingsBySubscriber.containsKey(clientId)
        && event.path("stream").asText().equals(SensorEvent.TOPIC)
        && !event.has("end_offset")) {
      JsonNode previous =
          outcomes.put(
              new Delivery(clientId, event.get("shard").asInt(), event.get("offset").asLong()),
              event);
      require(previous == null, event, " follows ", previous);
    }
  }

  private @Nullable JsonNode findOutcome(String clientId, SensorEvent.RecordRead record) {
    return outcomes.get(new Delivery(clientId, record.shardIndex(), record.offset()));
  }

  private static boolean isOnlyCopy(SensorEvent.RecordRead record) {
    return !record.reading().key().startsWith(SensorHistory.QOS_1_PREFIX);
  }
}
