package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.metadata.StreamKind;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Each client id's presence events alternate, each accepted CONNECT has one, and nothing else
 * causes one.
 */
final class PresenceChecker extends Checker {
  private record Connection(int gatewayId, boolean isSessionPresent) {}

  private static final class ClientHistory {
    final List<Connection> seen = new ArrayList<>();
    final List<Connection> reported = new ArrayList<>();
    @Nullable JsonNode lastEvent;
    int attemptCount;
  }

  private final Coverage coverage;
  private final EventStreamReader reader;
  private final Map<String, ClientHistory> clients = new TreeMap<>();
  private boolean isEnabled;

  PresenceChecker(SimulatedCluster cluster, Coverage coverage) {
    super("presence");
    this.coverage = coverage;
    reader = new EventStreamReader(cluster, StreamKind.PRESENCE_EVENTS_ID, this, this::checkEvent);
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.EventsEnabled _ -> isEnabled = true;
      case Event.ConnectSent(String device) -> getClient(device).attemptCount++;
      case Event.Connected connected
          when isEnabled && getClient(connected.device()).attemptCount > 0 ->
          getClient(connected.device())
              .seen
              .add(new Connection(connected.nodeId(), connected.isSessionPresent()));
      default -> {}
    }
  }

  @Override
  public @Nullable String findObligation() {
    String unread = reader.findUnreadShard();
    if (unread != null || !reader.isComplete()) {
      return unread;
    }
    for (Map.Entry<String, ClientHistory> client : clients.entrySet()) {
      Iterator<Connection> reported = client.getValue().reported.iterator();
      for (Connection seen : client.getValue().seen) {
        boolean isFound = false;
        while (!isFound && reported.hasNext()) {
          isFound = reported.next().equals(seen);
        }
        if (!isFound) {
          return client.getKey()
              + " has seen "
              + client.getValue().seen
              + ", but the events are "
              + client.getValue().reported;
        }
      }
      JsonNode last = client.getValue().lastEvent;
      // These devices stay connected once the faults have ended.
      if (!client.getValue().seen.isEmpty()
          && !requireNonNull(last).get("event").asText().equals("connected")) {
        return "the last event of a connected device is " + last;
      }
    }
    return null;
  }

  @Override
  public void checkHistory() {
    coverage.increment(
        reader.isComplete() ? "presence.complete_histories" : "presence.partial_histories");
  }

  private void checkEvent(JsonNode event) {
    ClientHistory client = getClient(event.get("client_id").asText());
    String name = event.get("event").asText();
    coverage.increment("presence." + event.path("reason").asText(name));
    if (name.equals("connected")) {
      client.reported.add(
          new Connection(event.get("gateway").asInt(), event.get("session_present").asBoolean()));
      require(
          client.attemptCount == 0 || client.reported.size() <= client.attemptCount,
          event,
          " exceeds connectCount=",
          client.attemptCount);
    }
    // A session may be older than the stream.
    JsonNode previous = client.lastEvent;
    require(previous == null || isSuccessor(event, previous), event, " follows ", previous);
    client.lastEvent = event;
  }

  private static boolean isSuccessor(JsonNode event, JsonNode previous) {
    String previousName = previous.get("event").asText();
    int order =
        Long.compare(event.get("connection_id").asLong(), previous.get("connection_id").asLong());
    return switch (event.get("event").asText()) {
      case "connected" ->
          order > 0
              && previousName.equals(
                  event.get("session_present").asBoolean() ? "disconnected" : "session_ended");
      case "disconnected" -> order == 0 && previousName.equals("connected");
      case "session_ended" -> order == 0 && previousName.equals("disconnected");
      default -> false;
    };
  }

  private ClientHistory getClient(String clientId) {
    return clients.computeIfAbsent(clientId, _ -> new ClientHistory());
  }
}
