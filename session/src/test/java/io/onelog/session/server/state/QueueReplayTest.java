package io.onelog.session.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.SlicedTask;
import io.onelog.session.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A dequeue logs no entries, so every replica must derive the same ones, also after a restore. */
class QueueReplayTest {
  private static final int SOURCE_COUNT = 3;

  private final SessionShardState leader = new SessionShardState(0, new SubscriptionIndex());
  private final List<SessionOperation> operations = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldReachLeaderStateFromAnySnapshot(int seed) {
    Random random = new Random(seed);
    SubscriptionIndex followerIndex = new SubscriptionIndex();
    leader.apply(new SessionOperation.SetCursors(1, new long[SOURCE_COUNT]));
    for (int round = 0; round < 20; round++) {
      operations.clear();
      WireWriter snapshot = new WireWriter();
      SlicedTask encoding = SessionShardSnapshot.beginEncoding(leader, snapshot);
      while (!encoding.runSlice(1)) {
        applyRandomOperations(random, 5);
      }
      applyRandomOperations(random, 100);

      SessionShardState follower = new SessionShardState(0, followerIndex);
      SessionShardSnapshot.beginRestore(snapshot.getView(), follower, new VersionGate())
          .runSlice(Integer.MAX_VALUE);
      operations.forEach(follower::apply);

      assertThat(describeState(follower)).isEqualTo(describeState(leader));
      follower.close();
    }
  }

  private void applyRandomOperations(Random random, int count) {
    for (int index = 0; index < count; index++) {
      operations.add(drawOperation(random));
      leader.apply(operations.getLast());
    }
  }

  private SessionOperation drawOperation(Random random) {
    String clientId = "c" + random.nextInt(5);
    Session session = leader.findSession(clientId);
    long epoch = leader.getNextConnectionEpoch();
    long sessionId = session == null ? epoch : session.getSessionId();
    String filter = "f" + random.nextInt(3);
    ShardId source = new ShardId(1, random.nextInt(SOURCE_COUNT));
    long offset = leader.getCursor(source);
    int choice = random.nextInt(30);
    if (session == null || (choice < 3 && !session.isConnected())) {
      return ConnectionOperations.toggleConnection(leader, clientId);
    }
    if (session.findSubscription(filter) == null || choice == 3) {
      return new SessionOperation.Subscribe(sessionId, Subscription.of(filter, random.nextInt(3)));
    }
    if (choice < 7 && leader.getQueues().getQueuesByFilter().containsKey(filter)) {
      return choice == 4
          ? new SessionOperation.ReleaseQueued(filter, source, offset - random.nextInt(10))
          : new SessionOperation.CompactQueue(filter);
    }
    return switch (choice) {
      case 7 ->
          !session.isConnected()
              ? new SessionOperation.EndSession(sessionId)
              : new SessionOperation.Unsubscribe(sessionId, filter);
      case 8 -> ConnectionOperations.toggleConnection(leader, clientId);
      default ->
          choice > 13 && session.isConnected()
              ? new SessionOperation.Enqueue(
                  source,
                  offset,
                  new PublishOptions(random.nextInt(3), false, 0),
                  session.getSubscriptions().stream().map(ActiveSubscription::getFilter).toList())
              : new SessionOperation.Dequeue(sessionId, 1 + random.nextInt(8));
    };
  }

  private static Map<String, Object> describeState(SessionShardState state) {
    Map<String, Object> parts = new TreeMap<>();
    parts.put("sessions", SessionShardSnapshotTest.describeSessions(state));
    parts.put("recordCount", state.getQueues().getRecordCount());
    state
        .getQueues()
        .getQueuesByFilter()
        .forEach(
            (filter, queue) -> {
              parts.put(filter, queue.takeImage());
              queue
                  .getSources()
                  .forEach(source -> parts.put(filter + source, queue.getRecords(source)));
            });
    return parts;
  }
}
