package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new leader hears of an idle connection when it needs it, or within a second. */
class FailoverCostTest {
  private static final int DEVICE_COUNT = 200;

  /** Shorter than the time until idle connections are attached without a need. */
  private static final Duration URGENT_PERIOD = Duration.ofMillis(200);

  private final SessionCluster cluster = new SessionCluster();
  private final List<Device> devices =
      IntStream.range(0, DEVICE_COUNT)
          .mapToObj(
              index ->
                  new Device(cluster, "d" + index)
                      .connect(0)
                      .subscribe("devices/d" + index + "/commands", 1))
          .toList();
  private final InMemoryShard shard = cluster.getSessionShard("d7");

  @BeforeEach
  void activateNewestVersion() {
    cluster.enableEvents();
    cluster.runForSeconds(2);
  }

  @Test
  void shouldAttachOnlyConnectionThatHasCommand() {
    cluster.failOver(shard, 0);
    cluster.publish("devices/d7/commands", 1, "stop");
    cluster.getSimulator().runFor(URGENT_PERIOD);

    assertThat(devices.get(7).payloads).containsExactly("stop");
    assertThat(cluster.getMessageCount(SessionRequest.Attach.class)).isOne();

    cluster.runForSeconds(1);
    assertThat(cluster.getMessageCount(SessionRequest.Attach.class))
        .isEqualTo(
            IntStream.range(0, DEVICE_COUNT)
                .filter(index -> cluster.getSessionShard("d" + index).equals(shard))
                .count());
  }

  @Test
  void shouldAttachOnlyConnectionThatIsTakenOver() {
    cluster.failOver(shard, 0);
    cluster.getSimulator().runFor(Duration.ofMillis(50));

    new Device(cluster, "d7").connect(1);

    assertThat(cluster.getMessageCount(SessionRequest.Attach.class)).isOne();
  }

  @Test
  void shouldAttachOnlyConnectionThatSubscribes() {
    cluster.failOver(shard, 0);
    cluster.getSimulator().runFor(Duration.ofMillis(50));

    devices.get(7).subscribe("tariffs", 1);

    assertThat(cluster.getMessageCount(SessionRequest.Attach.class)).isOne();
  }
}
