package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Changes some subscribers of one session shard while the others are notified of a broadcast. */
class NotificationChurnTest {
  private static final String FILTER = "devices/+/commands";
  private static final int CHANGED_COUNT = 100;

  enum Change {
    UNSUBSCRIBE,
    CHANGE_QOS,
    TAKE_OVER
  }

  @ParameterizedTest
  @EnumSource
  void shouldDeliverBroadcastToEveryUnchangedSubscriber(Change change) {
    SessionCluster cluster = new SessionCluster();
    List<String> clientIds =
        IntStream.range(0, 6000)
            .mapToObj(index -> "c" + index)
            .filter(id -> cluster.getSessionShard(id).equals(cluster.getSessionShard("c0")))
            .toList();
    List<Device> devices = clientIds.stream().map(id -> new Device(cluster, id)).toList();
    devices.forEach(device -> device.startConnect(0));
    cluster.runForSeconds(1);
    devices.forEach(
        device -> device.handle.subscribe(List.of(Subscription.of(FILTER, 1)), _ -> {}));
    cluster.runForSeconds(1);

    cluster.publish("devices/all/commands", 1, "tariff");
    for (int index = 0; index < CHANGED_COUNT; index++) {
      SessionHandle handle = devices.get(index).handle;
      switch (change) {
        case UNSUBSCRIBE -> handle.unsubscribe(List.of(FILTER), _ -> {});
        case CHANGE_QOS -> handle.subscribe(List.of(Subscription.of(FILTER, 2)), _ -> {});
        case TAKE_OVER -> new Device(cluster, clientIds.get(index)).startConnect(1);
      }
      cluster.getSimulator().runFor(Duration.ofNanos(100_000));
    }
    cluster.runForSeconds(2);

    assertThat(devices.subList(CHANGED_COUNT, devices.size()))
        .allSatisfy(device -> assertThat(device.payloads).containsExactly("tariff"));
  }
}
