package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.SHARD_COUNT;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryEvents;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Offline devices are behind in every shard of their command stream. */
class OfflineExpiryMemoryTest {
  private static final int DEVICE_COUNT = 2000;
  private static final int COMMANDS_PER_SHARD = 3;

  private final SessionCluster cluster =
      new SessionCluster(
          1,
          new SessionConfig(
              new SessionConfig.Limits(2, 200_000, 4, 128, 65_536, 1 << 20, 8 << 20, 32 << 20, 256),
              SessionConfig.Timeouts.DEFAULT,
              SessionConfig.Routing.DEFAULT));
  private final InMemoryEvents events = cluster.enableEvents();

  @Test
  void shouldBoundSearchesOfSlowSourcesAndReportEveryExpiry() {
    cluster.setShareBytes(HeapShare.SESSIONS, 8 << 20);
    cluster.setMessageExpiry(COMMANDS, 3600);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      new Device(cluster, "d" + index).connect(0).subscribe(getTopic(index), 1).disconnect();
    }
    List<InMemoryShard> sources = listShards(COMMANDS);
    for (int round = 0; round < COMMANDS_PER_SHARD * SHARD_COUNT; round++) {
      cluster.produce(
          new ShardId(COMMANDS, round % SHARD_COUNT),
          IntStream.range(0, DEVICE_COUNT)
              .mapToObj(index -> createMessage(getTopic(index), 1, "c"))
              .toList());
      cluster.settle();
    }
    sources.forEach(InMemoryShard::evictRecords);
    sources.forEach(source -> source.setStoreDelay(Duration.ofMillis(200)));
    cluster.setMessageExpiry(COMMANDS, 1);

    int maxSearchCount = 0;
    int commandCount = DEVICE_COUNT * COMMANDS_PER_SHARD * SHARD_COUNT;
    for (int step = 0; step < 1200 && events.getDeliveries().size() < commandCount; step++) {
      cluster.getSimulator().runFor(Duration.ofMillis(100));
      for (InMemoryShard shard : listShards(0)) {
        SessionShard leader = (SessionShard) shard.getLeaderStateMachine();
        maxSearchCount = Math.max(maxSearchCount, leader.getEvents().getSearchCount());
      }
    }

    assertThat(events.formatOutcomes())
        .hasSize(commandCount)
        .allMatch(text -> text.endsWith("expired"));
    assertThat(maxSearchCount).isBetween(1, 160);
  }

  private List<InMemoryShard> listShards(int streamId) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(index -> cluster.getShard(new ShardId(streamId, index)))
        .toList();
  }

  private static String getTopic(int deviceIndex) {
    return "devices/d" + deviceIndex + "/commands";
  }
}
