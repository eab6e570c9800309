package io.onelog.simulation.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.metadata.StreamKind;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.Event.ProbeCommandSeen.Stage;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Each command has one outcome for each subscriber, or else no_subscriber, and it agrees with what
 * the devices saw.
 */
final class OutcomeChecker extends Checker {
  private static final String NO_CLIENT = "";
  private static final long MAX_REMOVAL_LAG_MILLIS = 10_000;

  private record Position(TopicPartition partition, long offset) {}

  private final History history;
  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final EventStreamReader reader;
  private final Map<Position, Map<String, String>> outcomesByCommand = new HashMap<>();
  private final List<JsonNode> ranges = new ArrayList<>();
  private final Map<SimulatedMessage, Set<String>> receiversByCommand = new HashMap<>();
  private final Set<String> persistentDevices = new HashSet<>();
  private final NavigableMap<Integer, Set<Stage>> stagesByProbeNumber = new TreeMap<>();
  private final NavigableMap<Integer, JsonNode> outcomesByProbeNumber = new TreeMap<>();
  private long enabledNanos = Long.MAX_VALUE;
  private int unnumberedProbeOutcomeCount;

  OutcomeChecker(History history, SimulatedCluster cluster, Coverage coverage) {
    super("outcomes");
    this.history = history;
    this.cluster = cluster;
    this.coverage = coverage;
    reader = new EventStreamReader(cluster, StreamKind.DELIVERY_EVENTS_ID, this, this::addOutcome);
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.EventsEnabled _ -> enabledNanos = history.getNowNanos();
      case Event.Connected connected when connected.isPersistent() ->
          persistentDevices.add(connected.device());
      case Event.Delivered delivered when !delivered.subscription().isShared() ->
          receiversByCommand
              .computeIfAbsent(delivered.message(), _ -> new TreeSet<>())
              .add(delivered.subscription().getDevice());
      case Event.ProbeCommandSeen seen -> getStages(seen.number()).add(seen.stage());
      default -> {}
    }
  }

  @Override
  public @Nullable String findObligation() {
    String unread = reader.findUnreadShard();
    if (unread != null || !reader.isComplete()) {
      return unread;
    }
    for (Map.Entry<Position, SimulatedMessage> command : listCommands().entrySet()) {
      Map<String, String> outcomes = outcomesByCommand.getOrDefault(command.getKey(), Map.of());
      if (command.getValue().getSentNanos() > enabledNanos
          && (!outcomes.keySet().containsAll(getReceivers(command.getValue()))
              || (outcomes.isEmpty() && !isInRange(command.getKey())))) {
        return command.getValue()
            + " has reached "
            + getReceivers(command.getValue())
            + ", and has outcomes="
            + outcomes;
      }
    }
    // The probe's first commands precede the setting.
    int firstNumber =
        outcomesByProbeNumber.isEmpty() ? Integer.MAX_VALUE : outcomesByProbeNumber.firstKey();
    Map<Integer, Set<Stage>> unreported = new TreeMap<>(stagesByProbeNumber.tailMap(firstNumber));
    unreported.keySet().removeAll(outcomesByProbeNumber.keySet());
    return unreported.size() > unnumberedProbeOutcomeCount && !isExpiryRemovalStopped()
        ? "the probe's commands "
            + unreported
            + " have only "
            + unnumberedProbeOutcomeCount
            + " outcomes"
        : null;
  }

  @Override
  public void checkHistory() {
    coverage.increment(
        reader.isComplete() ? "outcome.complete_histories" : "outcome.partial_histories");
    listCommands()
        .forEach(
            (position, command) ->
                outcomesByCommand
                    .getOrDefault(position, Map.of())
                    .forEach((clientId, outcome) -> checkOutcome(command, clientId, outcome)));
    outcomesByProbeNumber.forEach((number, event) -> checkProbeOutcome(event, getStages(number)));
  }

  /** Without agreement on the time, an offline device keeps its expired commands. */
  private boolean isExpiryRemovalStopped() {
    return cluster.hasSeveralWrongClocks()
        && cluster.getNodes().stream()
            .filter(SimulatedNode::isRunning)
            .map(node -> node.getProcess().getClock())
            .anyMatch(
                clock ->
                    clock.getDeliveryReference().nowMillis()
                            - clock.getMessageRemovalReference().nowMillis()
                        > MAX_REMOVAL_LAG_MILLIS);
  }

  private void checkOutcome(SimulatedMessage command, String clientId, String outcome) {
    Set<String> receivers = getReceivers(command);
    // These commands have no expiry, and their devices acknowledge all that they get.
    boolean isTrue =
        switch (outcome) {
          case "delivered" -> receivers.contains(clientId);
          case "no_subscriber" -> receivers.isEmpty();
          case "unconfirmed" -> !persistentDevices.contains(clientId);
          case "dropped" -> !persistentDevices.contains(clientId) && !receivers.contains(clientId);
          default -> false;
        };
    require(
        isTrue,
        command,
        " has reached ",
        receivers,
        ", but is ",
        outcome,
        " for clientId=",
        clientId);
  }

  private void checkProbeOutcome(JsonNode event, Set<Stage> stages) {
    boolean isTrue =
        switch (event.get("outcome").asText()) {
          case "delivered" -> stages.contains(Stage.ACKNOWLEDGED);
          case "unconfirmed" -> true;
          case "expired", "no_subscriber" -> !stages.contains(Stage.RECEIVED);
          case "dropped" ->
              event.has("reason_code")
                  ? stages.contains(Stage.REJECTED)
                      && event.get("reason_code").asInt() == Event.ProbeCommandSeen.REJECTION_CODE
                  : !stages.contains(Stage.RECEIVED);
          default -> false;
        };
    require(isTrue, event, " contradicts the probe's stages=", stages);
  }

  private void addOutcome(JsonNode event) {
    String outcome = event.get("outcome").asText();
    String clientId = event.path("client_id").asText(NO_CLIENT);
    coverage.increment(
        "outcome." + outcome + (event.has("reason") ? "." + event.get("reason").asText() : ""));
    if (event.has("end_offset")) {
      ranges.add(event);
    } else if (clientId.equals(Event.ProbeCommandSeen.CLIENT_ID)
        || event.hasNonNull("correlation_data")) {
      // Only the probe's commands have correlation data, and a no_subscriber has no client id.
      // Retention may delete an expired command before the leader reads its correlation data.
      if (event.hasNonNull("correlation_data") || !cluster.getShape().hasRetention()) {
        JsonNode previous =
            outcomesByProbeNumber.put(
                Integer.valueOf(event.at("/correlation_data/text").asText()), event);
        require(previous == null, event, " follows ", previous);
      } else {
        unnumberedProbeOutcomeCount++;
      }
    } else if (event.get("stream").asText().equals(ClusterShape.COMMANDS)) {
      Map<String, String> outcomes =
          outcomesByCommand.computeIfAbsent(
              new Position(
                  new TopicPartition(ClusterShape.COMMANDS, event.get("shard").asInt()),
                  event.get("offset").asLong()),
              _ -> new TreeMap<>());
      require(
          outcomes.put(clientId, outcome) == null
              && (outcomes.size() == 1 || !outcomes.containsKey(NO_CLIENT)),
          event,
          " is a second outcome among ",
          outcomes);
    }
  }

  private boolean isInRange(Position command) {
    return ranges.stream()
        .anyMatch(
            range ->
                range.get("stream").asText().equals(ClusterShape.COMMANDS)
                    && range.get("shard").asInt() == command.partition().partition()
                    && range.get("offset").asLong() <= command.offset()
                    && command.offset() < range.get("end_offset").asLong());
  }

  private Map<Position, SimulatedMessage> listCommands() {
    Map<Position, SimulatedMessage> commands = new LinkedHashMap<>();
    for (TopicPartition partition : cluster.getShape().getPartitions()) {
      if (partition.topic().equals(ClusterShape.COMMANDS)) {
        history
            .getLog(partition)
            .forEach((offset, message) -> commands.put(new Position(partition, offset), message));
      }
    }
    return commands;
  }

  private Set<String> getReceivers(SimulatedMessage command) {
    return receiversByCommand.getOrDefault(command, Set.of());
  }

  private Set<Stage> getStages(int number) {
    return stagesByProbeNumber.computeIfAbsent(number, _ -> EnumSet.noneOf(Stage.class));
  }
}
