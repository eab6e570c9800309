package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeMessageTest {
  private static List<Device> createSubscribers(SessionCluster cluster) {
    return IntStream.range(0, 32)
        .mapToObj(
            index -> new Device(cluster, "d" + index).connect(index % 2).subscribe("large", 1))
        .toList();
  }

  private static void waitForDeliveries(SessionCluster cluster, List<Device> subscribers) {
    cluster.runUntil(() -> subscribers.stream().allMatch(device -> device.payloads.size() == 1));
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "4, 24"})
  void shouldHaveOneMessageAboveTheWindowInFlightPerNode(int shardLoopCount, int shardCount) {
    SessionCluster cluster =
        new SessionCluster(
            1,
            SessionCluster.TINY_CONFIG,
            new SessionCluster.Shape(
                SessionCluster.STORAGE_NODE_COUNT, shardLoopCount, shardCount, 2));
    List<Device> subscribers = createSubscribers(cluster);
    cluster.getGateway(0).getProcess().pause();
    cluster.getGateway(1).getProcess().pause();

    cluster.publish("large", 1, "x".repeat(10_000));
    cluster.runForSeconds(1);

    assertThat(cluster.getCount("onelog.session.deliveries"))
        .isEqualTo(SessionCluster.STORAGE_NODE_COUNT);
    cluster.getGateway(0).getProcess().resume();
    cluster.getGateway(1).getProcess().resume();
    waitForDeliveries(cluster, subscribers);
  }

  @Test
  void shouldDeliverALargeMessageToManySessionsWithoutOverflowingAConnection() {
    SessionCluster cluster = new SessionCluster();
    List<Device> subscribers =
        IntStream.range(0, 48)
            .mapToObj(index -> new Device(cluster, "d" + index).connect(0).subscribe("large", 1))
            .toList();

    subscribers.forEach(Device::disconnect);
    cluster.publish("large", 1, "x".repeat(4 << 20));
    cluster.runForSeconds(2);
    // A change of the metadata clears the read caches.
    cluster.setShareBytes(HeapShare.SESSIONS, 1 << 30);

    subscribers.forEach(device -> device.startConnect(0));
    cluster.runUntil(
        () ->
            cluster.getCount("onelog.transport.overflows") > 0
                || subscribers.stream().allMatch(device -> device.payloads.size() == 1));

    assertThat(cluster.getCount("onelog.transport.overflows")).isZero();
  }

  @Test
  void shouldDeliverEachOfSeveralSharedPayloadsAcrossARestart() {
    SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    List<Device> subscribers = createSubscribers(cluster);
    List<String> payloads = List.of("a".repeat(1000), "b".repeat(1000), "b".repeat(1000));

    cluster.publish("large", 1, payloads.get(0));
    cluster.publish("large", 1, payloads.get(1));
    cluster.runUntil(() -> subscribers.stream().allMatch(device -> device.payloads.size() == 2));
    assertThat(cluster.getCount("onelog.session.channel.resets")).isZero();
    cluster.restartNode(0);
    cluster.publish("large", 1, payloads.get(2));

    cluster.runUntil(
        () -> subscribers.stream().allMatch(device -> device.payloads.equals(payloads)));
  }

  @ParameterizedTest
  @CsvSource({"1, 600000", "60, 500000"})
  void shouldReadTheContentThatExceedsAPollOrItsWindow(int streamCount, int payloadBytes) {
    SessionCluster cluster = new SessionCluster();
    for (int index = 0; index < streamCount; index++) {
      cluster.createStream(100 + index, "s" + index, "wide/" + index + "/{key}");
    }
    Device subscriber = new Device(cluster, "d1").connect(0).subscribe("wide/#", 1);
    String payload = "x".repeat(payloadBytes);

    for (int index = 0; index < streamCount; index++) {
      cluster.publish("wide/" + index + "/a", index % 2, payload);
    }
    cluster.runUntil(() -> subscriber.payloads.size() == streamCount);

    assertThat(subscriber.payloads).allMatch(payload::equals);
    assertThat(cluster.getCount("onelog.session.polls.omitted.payloads")).isPositive();
  }

  @Test
  void shouldDeliverACommandWhileOversizedMessagesWaitTheirTurn() {
    SessionCluster cluster = new SessionCluster();
    List<Device> subscribers = createSubscribers(cluster);
    Device charger = new Device(cluster, "c1").connect(0).subscribe("devices/c1/commands", 1);
    cluster.publish("large", 1, "x".repeat(3 << 20));
    cluster.settle();

    cluster.publish("devices/c1/commands", 1, "stop");
    cluster.runUntil(() -> charger.payloads.contains("stop"));

    assertThat(subscribers.stream().filter(device -> device.payloads.isEmpty()).count())
        .isPositive();
    waitForDeliveries(cluster, subscribers);
  }
}
