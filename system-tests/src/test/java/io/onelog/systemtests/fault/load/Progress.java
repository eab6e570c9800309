package io.onelog.systemtests.fault.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.Event.Acknowledged;
import io.onelog.systemtests.fault.history.Event.Delivered;
import io.onelog.systemtests.fault.history.Event.Produced;
import io.onelog.systemtests.fault.history.Event.Read;
import io.onelog.systemtests.fault.history.Event.Sent;
import io.onelog.systemtests.fault.history.Event.Subscribed;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Tracks how far each series has been sent, acknowledged and received. Thread-safe. */
final class Progress {
  private static final String WRITER = "writer";

  private record Observer(String name, Series series) {}

  private final List<String> groups;
  private final Set<Observer> observers = ConcurrentHashMap.newKeySet();
  private final Map<Series, Long> sentSequences = new ConcurrentHashMap<>();
  private final Map<Observer, Long> observedSequences = new ConcurrentHashMap<>();

  Progress(List<String> groups) {
    this.groups = groups;
  }

  void applyEvent(Event event) {
    switch (event) {
      case Sent(MessageId message, _) -> {
        if (!sentSequences.containsKey(message.series())) {
          observers.add(new Observer(WRITER, message.series()));
          groups.forEach(group -> observers.add(new Observer(group, message.series())));
        }
        sentSequences.merge(message.series(), message.sequence(), Math::max);
      }
      case Subscribed(String device, Series series) -> observers.add(new Observer(device, series));
      case Acknowledged(MessageId message) -> observeMessage(WRITER, message);
      case Produced produced -> observeMessage(WRITER, produced.message());
      case Read read -> observeMessage(read.group(), read.message());
      case Delivered delivered -> observeMessage(delivered.device(), delivered.message());
      default -> {}
    }
  }

  /** Waits until every observer is {@code extraCount} messages past what has been sent so far. */
  void awaitObservers(int extraCount) {
    Map<Series, Long> targets = Map.copyOf(sentSequences);
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              List<String> lagging =
                  observers.stream()
                      .filter(
                          observer ->
                              observedSequences.getOrDefault(observer, -1L)
                                  < targets.getOrDefault(observer.series(), -1L) + extraCount)
                      .map(
                          observer ->
                              "%s at %s#%s"
                                  .formatted(
                                      observer.name(),
                                      observer.series(),
                                      observedSequences.get(observer)))
                      .sorted()
                      .toList();
              assertThat(lagging).as("clients without progress").isEmpty();
            });
  }

  private void observeMessage(String name, MessageId message) {
    observedSequences.merge(new Observer(name, message.series()), message.sequence(), Math::max);
  }
}
