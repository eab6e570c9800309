package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each message fills a reply, so a pass over few offsets takes many reads. */
class BacklogScanFairnessTest {
  private static final int MESSAGE_BYTES = 512;
  private static final int BACKLOG_COUNT = 20;

  private final SessionCluster cluster =
      new SessionCluster(
          1,
          new SessionConfig(
              new SessionConfig.Limits(2, 200_000, 4, 128, 65_536, 1 << 20, 8 << 20, 32 << 20, 256),
              SessionConfig.Timeouts.DEFAULT,
              new SessionConfig.Routing(
                  64, MESSAGE_BYTES, 1, 16, Duration.ofSeconds(1), Duration.ofSeconds(1))),
          new SessionCluster.Shape(3, 0, 1, 2));

  @Test
  void shouldServeShortBacklogDuringPassOfAnotherSession() {
    Device distant = new Device(cluster, "distant").connect(0).subscribe("chargers/distant/#", 1);
    Device recent = new Device(cluster, "recent").connect(0).subscribe("chargers/recent/#", 1);
    distant.dropConnection();
    recent.dropConnection();
    cluster.settle();
    produceMessages("distant", 3);
    produceMessages("other", 1000);
    produceMessages("distant", 1);
    produceMessages("recent", BACKLOG_COUNT);
    cluster.runForSeconds(2);

    distant.startConnect(0);
    cluster.runUntil(() -> distant.payloads.size() == 3);
    recent.startConnect(0);
    cluster.runUntil(() -> recent.payloads.size() == BACKLOG_COUNT);

    assertThat(distant.payloads).hasSize(3);
    cluster.runUntil(() -> distant.payloads.size() == 4);
  }

  private void produceMessages(String charger, int count) {
    ShardId source = cluster.getStreams().resolveShard(createMessage("chargers/0/set", 1, ""));
    for (int index = 0; index < count; index++) {
      cluster.produce(
          source,
          List.of(createMessage("chargers/" + charger + "/set", 1, "x".repeat(MESSAGE_BYTES))));
      cluster.settle();
    }
  }
}
