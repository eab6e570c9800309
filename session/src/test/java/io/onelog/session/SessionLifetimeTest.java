package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.SessionConfig.Timeouts;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sessions that ask never to expire, as persistent MQTT 3.1.1 sessions do. */
class SessionLifetimeTest {
  @ParameterizedTest
  @CsvSource({"30, 29, true", "30, 31, false", "365, 364, true", "365, 366, false"})
  void shouldKeepSessionsForMaxSessionExpiryAndCountEachRemoval(
      int maxExpiryDays, int offlineDays, boolean isKept) {
    SessionCluster cluster = new SessionCluster(1, createConfig(Duration.ofDays(maxExpiryDays)));
    List<Device> devices = Stream.of("d1", "d2", "d3").map(id -> new Device(cluster, id)).toList();
    for (Device device : devices) {
      device.expirySeconds = ConnectOptions.NEVER_EXPIRES;
      device.connect(0).subscribe("tariffs", 1).disconnect();
    }
    cluster.publish("tariffs", 1, "pending");
    cluster.runForSeconds(2);

    advanceSessionClocks(cluster, Duration.ofDays(offlineDays));

    assertThat(cluster.getCount("onelog.session.expired")).isEqualTo(isKept ? 0 : devices.size());
    for (Device device : devices) {
      assertThat(device.connect(0).session.sessionPresent()).isEqualTo(isKept);
      cluster.runForSeconds(1);
      assertThat(device.payloads).isEqualTo(isKept ? List.of("pending") : List.of());
    }
  }

  /** Has a new leader continue a log in which the shard was writable for {@code duration}. */
  private static void advanceSessionClocks(SessionCluster cluster, Duration duration) {
    for (int index = 0; index < SessionCluster.SHARD_COUNT; index++) {
      InMemoryShard shard = cluster.getShard(new ShardId(0, index));
      shard.appendReleasedOperation(
          SessionOperation.class, new SessionOperation.AdvanceClock(duration.toMillis()));
      cluster.failOver(shard, shard.getUncommittedCount());
    }
    cluster.runForSeconds(20);
  }

  private static SessionConfig createConfig(Duration maxSessionExpiry) {
    Timeouts defaults = Timeouts.DEFAULT;
    return new SessionConfig(
        SessionConfig.Limits.DEFAULT,
        new Timeouts(
            defaults.batchInterval(),
            defaults.tickInterval(),
            defaults.retryDelay(),
            defaults.heartbeatInterval(),
            defaults.requestTimeout(),
            defaults.gatewayGracePeriod(),
            maxSessionExpiry),
        SessionConfig.Routing.DEFAULT);
  }
}
