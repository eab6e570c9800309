package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.SHARD_COUNT;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many sessions subscribe to one filter, so its records wait in that filter's queue. */
class BroadcastTest {
  private static final String FILTER = "devices/all/commands/#";
  private static final String TOPIC = "devices/all/commands/tariff";
  private static final ShardId SOURCE = new ShardId(COMMANDS, 1);

  private SessionCluster cluster = new SessionCluster();

  @Test
  void shouldWriteLessThanOneBytePerOfflineSessionAndMessage() {
    List<Device> devices = disconnectDevices(subscribeDevices(1000, 1));
    long previousBytes = countLogBytes();

    List<String> expected = produceMessages(TOPIC, 20);

    assertThat(countLogBytes() - previousBytes).isLessThan(1000 * 20 / 4);
    resumeDevices(devices);
    assertThat(devices).allMatch(device -> device.payloads.equals(expected));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReadLogOncePerNodeWhenAllResume(boolean exceedsQueueCapacity) {
    cluster =
        new SessionCluster(
            1, exceedsQueueCapacity ? SessionCluster.TINY_CONFIG : SessionConfig.DEFAULT);
    List<Device> devices = disconnectDevices(subscribeDevices(300, 2));
    List<String> expected = produceMessages(TOPIC, 50);
    failOverToRestoredReplicas();

    resumeDevices(devices);

    assertThat(devices).allMatch(device -> device.payloads.equals(expected));
    assertThat(cluster.getCount("onelog.session.reads")).isLessThan(devices.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldServeConnectedSubscribersWithoutDelayingCommand(int qos) {
    List<Device> devices = subscribeDevices(1000, qos);
    Device charger = new Device(cluster, "c").connect(0).subscribe("devices/c/commands", 1);

    List<String> expected = startProducing(TOPIC, 50);
    startProducing("devices/c/commands", 1);
    cluster.runUntil(() -> !charger.payloads.isEmpty());

    assertThat(cluster.getCount("onelog.session.deliveries")).isLessThan(1000 * 50 / 10);
    cluster.runForSeconds(5);
    assertThat(devices).allMatch(device -> device.payloads.equals(expected));
  }

  @Test
  void shouldKeepShardOrderBetweenBroadcastAndOwnCommands() {
    List<Device> devices = subscribeDevices(40, 1);
    Device device = devices.getFirst().subscribe("devices/d0/commands", 1);
    disconnectDevices(devices);

    List<String> expected = new ArrayList<>();
    for (String topic : List.of("devices/d0/commands", TOPIC, "devices/d0/commands", TOPIC)) {
      expected.addAll(produceMessages(topic, 2));
    }
    resumeDevices(devices);

    assertThat(device.payloads).isEqualTo(expected);
  }

  @Test
  void shouldDeliverCommandsAfterUnsubscribeDuringBroadcast() {
    List<Device> devices = subscribeDevices(1000, 1);
    startProducing(TOPIC, 100);
    for (int index = 0; index < devices.size(); index++) {
      SessionHandle handle = devices.get(index).handle;
      handle.subscribe(
          List.of(Subscription.of("devices/d" + index + "/commands", 1)),
          _ -> handle.unsubscribe(List.of(FILTER), _ -> {}));
    }
    cluster.runForSeconds(5);

    for (int index = 0; index < devices.size(); index++) {
      cluster.produce(SOURCE, List.of(createMessage("devices/d" + index + "/commands", 1, "own")));
    }
    cluster.runForSeconds(5);

    assertThat(devices.stream().filter(device -> device.payloads.contains("own")).count())
        .isEqualTo(devices.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverPendingMessagesWithTheOptionsOfAReplacedSubscription(
      boolean exceedsQueueCapacity) {
    cluster =
        new SessionCluster(
            1, exceedsQueueCapacity ? SessionCluster.TINY_CONFIG : SessionConfig.DEFAULT);
    Device device = disconnectDevices(subscribeDevices(40, 1)).getFirst();
    List<String> expected = produceMessages(TOPIC, 300);
    device.receiveMaximum = 1;
    device.acknowledging = false;
    device
        .connect(0)
        .subscribe(FILTER, 0)
        .subscribe(new Subscription(FILTER, 0, true, false, 0, 0));
    device.disconnect();
    failOverToRestoredReplicas();

    device.payloads.clear();
    device.acknowledging = true;
    device.connect(0);
    cluster.runForSeconds(10);

    assertThat(device.payloads).isEqualTo(expected);
    assertThat(device.deliveries).allMatch(delivery -> delivery.qos() == 1);
    produceMessages(TOPIC, 1);
    assertThat(device.deliveries.getLast().qos()).isZero();
  }

  @Test
  void shouldMergeOverlappingFiltersIntoOneDelivery() {
    List<Device> devices = subscribeDevices(40, 1);
    devices.getFirst().subscribe(new Subscription(TOPIC, 2, false, false, 0, 7));
    disconnectDevices(devices);

    produceMessages(TOPIC, 1);
    resumeDevices(devices);

    assertThat(devices.getFirst().deliveries)
        .singleElement()
        .matches(delivery -> delivery.qos() == 2 && delivery.subscriptionIds().equals(List.of(7)));
  }

  @Test
  void shouldNotKeepQos0BroadcastForOfflineSessions() {
    List<Device> devices = subscribeDevices(80, 1);
    List<Device> offline = disconnectDevices(devices.subList(0, 40));

    cluster.publish(TOPIC, 0, "live");
    cluster.settle();
    resumeDevices(offline);

    assertThat(offline).allMatch(device -> device.payloads.isEmpty());
    assertThat(devices.subList(40, 80)).allMatch(device -> device.payloads.size() == 1);
    assertThat(cluster.getCount("onelog.session.messages.dropped", "reason", "offline-qos0"))
        .isEqualTo(40);
  }

  @Test
  void shouldSendRetainedMessageAfterOlderQueuedMessages() {
    List<Device> devices = disconnectDevices(subscribeDevices(40, 1));
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      expected.add("v" + index);
      cluster.publishRetained(TOPIC, 1, expected.getLast());
    }
    cluster.settle();

    Device device = devices.getFirst();
    device.receiveMaximum = 1;
    device.connect(0).subscribe(FILTER, 1);
    cluster.publish(TOPIC, 1, "later");
    cluster.runForSeconds(5);

    expected.addAll(List.of("v499", "later"));
    assertThat(device.payloads).isEqualTo(expected);
  }

  @Test
  void shouldNotApplyNewSubscriptionToRecordsThatAreCompactedLater() {
    cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    List<Device> devices = subscribeDevices(40, 1);
    disconnectDevices(devices.subList(1, 40));
    Device device = devices.getFirst();
    device.handle.setWritable(false);
    List<String> expected = new ArrayList<>(produceMessages(TOPIC, 10));
    produceMessages("devices/b/commands", 3);

    device.subscribe("devices/b/commands", 1);
    expected.addAll(produceMessages(TOPIC, 100));
    device.handle.setWritable(true);
    cluster.runForSeconds(5);

    assertThat(device.payloads).isEqualTo(expected);
  }

  private List<Device> subscribeDevices(int count, int qos) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Device(cluster, "d" + index).connect(0).subscribe(FILTER, qos))
        .toList();
  }

  private List<Device> disconnectDevices(List<Device> devices) {
    devices.forEach(Device::dropConnection);
    cluster.settle();
    return devices;
  }

  private void resumeDevices(List<Device> devices) {
    devices.forEach(device -> device.startConnect(0));
    cluster.runForSeconds(20);
  }

  private List<String> startProducing(String topic, int count) {
    List<String> payloads = IntStream.range(0, count).mapToObj(index -> topic + index).toList();
    payloads.forEach(payload -> cluster.produce(SOURCE, List.of(createMessage(topic, 2, payload))));
    return payloads;
  }

  private List<String> produceMessages(String topic, int count) {
    List<String> payloads = startProducing(topic, count);
    cluster.runForSeconds(1);
    return payloads;
  }

  private void failOverToRestoredReplicas() {
    for (int count = 0; count < SessionCluster.STORAGE_NODE_COUNT * SHARD_COUNT; count++) {
      cluster.failOver(cluster.getShard(new ShardId(0, count % SHARD_COUNT)), 0);
    }
  }

  private long countLogBytes() {
    return IntStream.range(0, SHARD_COUNT)
        .mapToLong(index -> cluster.getShard(new ShardId(0, index)).getStateBytes())
        .sum();
  }
}
