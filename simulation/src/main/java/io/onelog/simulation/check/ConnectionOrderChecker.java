package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;

/** P2: in a shard, no record of a device's older connection follows one of a newer connection. */
final class ConnectionOrderChecker extends Checker {
  private final History history;
  private final Map<String, Integer> connectionCounts = new HashMap<>();

  /** The numbers of the connections on which each message was sent. */
  private final Map<SimulatedMessage, NavigableSet<Integer>> connectionNumbers = new HashMap<>();

  ConnectionOrderChecker(History history) {
    super("P2");
    this.history = history;
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.Connected(String device, _, _, _)) {
      connectionCounts.merge(device, 1, Integer::sum);
    } else if (event instanceof Event.Sent(SimulatedMessage message)) {
      connectionNumbers
          .computeIfAbsent(message, _ -> new TreeSet<>())
          .add(connectionCounts.getOrDefault(message.getOrigin().client(), 0));
    }
  }

  @Override
  public void checkHistory() {
    history.getMessages().stream()
        .map(message -> message.getOrigin().partition())
        .distinct()
        .forEach(this::checkLog);
  }

  /** Attributes each copy of a message to the earliest connection that keeps the order. */
  private void checkLog(TopicPartition partition) {
    Map<String, Integer> latestNumbers = new HashMap<>();
    for (SimulatedMessage message : history.getLog(partition).values()) {
      NavigableSet<Integer> numbers = connectionNumbers.get(message);
      if (numbers != null) {
        String client = message.getOrigin().client();
        int latestNumber = latestNumbers.getOrDefault(client, 0);
        require(
            numbers.last() >= latestNumber,
            message,
            " of connections ",
            numbers,
            " follows a record of connection ",
            latestNumber);
        latestNumbers.put(client, numbers.tailSet(latestNumber).first());
      }
    }
  }
}
