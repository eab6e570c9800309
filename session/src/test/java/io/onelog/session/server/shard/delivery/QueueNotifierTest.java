package io.onelog.session.server.shard.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.security.Principal;
import io.onelog.session.Subscription;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.PublishOptions;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SubscriptionIndex;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass reaches every connected subscriber, whatever runs between its slices. */
class QueueNotifierTest {
  private static final String FILTER = "tariffs";
  private static final List<String> CLIENT_IDS = List.of("a", "b", "c", "d", "e");
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.getHost("host").startProcess();
  private final SubscriptionIndex index = new SubscriptionIndex();
  private final SessionShardState state = new SessionShardState(0, index);
  private final List<String> notifiedClientIds = new ArrayList<>();
  private boolean isFirstLeaderClosed;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void shouldNotifyAllDespiteSearchForSlowestReader(int visitCount) {
    runPartialPass(visitCount);

    assertThat(state.getQueues().getQueuesByFilter().get(FILTER).findSlowestReader()).isNotNull();
    simulator.runFor(TIMEOUT);

    assertThat(notifiedClientIds).isEqualTo(CLIENT_IDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void shouldNotifySubscriberThatReplacesItsOptions(int visitCount) {
    runPartialPass(visitCount);

    state.apply(new SessionOperation.Subscribe(getSessionId("d"), Subscription.of(FILTER, 2)));
    simulator.runFor(TIMEOUT);

    assertThat(notifiedClientIds).isEqualTo(CLIENT_IDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c", "d", "e"})
  void shouldContinuePassAndSearchAfterUnsubscribe(String removedClientId) {
    runPartialPass(2);
    var queue = state.getQueues().getQueuesByFilter().get(FILTER);
    assertThat(queue.findSlowestReader()).isNotNull();
    List<String> expected = new ArrayList<>(CLIENT_IDS);
    expected.remove(removedClientId);

    state.apply(new SessionOperation.Unsubscribe(getSessionId(removedClientId), FILTER));
    addSubscriber("later");
    simulator.runFor(TIMEOUT);

    assertThat(notifiedClientIds).containsAll(expected);
    List<String> slowestClientIds = new ArrayList<>();
    while (slowestClientIds.size() < expected.size()) {
      slowestClientIds.add(queue.findSlowestReader().getClientId());
      state.apply(new SessionOperation.Dequeue(getSessionId(slowestClientIds.getLast()), 1));
    }
    assertThat(slowestClientIds).containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void shouldNotifyAllDespiteUnfinishedPassOfPreviousLeader(int visitCount) {
    runPartialPass(visitCount);
    List<String> secondPassClientIds = new ArrayList<>();

    isFirstLeaderClosed = true;
    startPass(() -> false, secondPassClientIds);
    simulator.runFor(TIMEOUT);

    assertThat(secondPassClientIds).containsExactlyInAnyOrderElementsOf(CLIENT_IDS);
  }

  private void runPartialPass(int visitCount) {
    state.apply(new SessionOperation.SetCursors(1, new long[1]));
    CLIENT_IDS.forEach(this::addSubscriber);
    state.apply(
        new SessionOperation.Enqueue(
            new ShardId(1, 0), 0, new PublishOptions(1, false, 0), List.of(FILTER)));
    startPass(() -> isFirstLeaderClosed, notifiedClientIds);
    simulator.runUntil(() -> notifiedClientIds.size() == visitCount, TIMEOUT);
  }

  /** Starts a pass that adds one subscriber to {@code clientIds} per loop cycle. */
  private void startPass(BooleanSupplier isClosed, List<String> clientIds) {
    QueueNotifier notifier =
        new QueueNotifier(
            process,
            isClosed,
            session -> {
              clientIds.add(session.getClientId());
              process.getWorkBudget().exhaust();
            });
    List<IndexEntry> matches = new ArrayList<>();
    index.collectMatches(FILTER, matches);
    process.execute(() -> matches.forEach(notifier::notifySubscribers));
  }

  private void addSubscriber(String clientId) {
    long epoch = state.getNextConnectionEpoch();
    state.apply(
        new SessionOperation.Connect(
            clientId, epoch, epoch, 1, epoch, 0, 60, null, Principal.ANONYMOUS));
    state.apply(new SessionOperation.Subscribe(epoch, Subscription.of(FILTER, 1)));
  }

  private long getSessionId(String clientId) {
    return state.findSession(clientId).getSessionId();
  }
}
