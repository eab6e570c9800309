package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.SHARD_COUNT;
import static io.onelog.session.testing.SessionCluster.STORAGE_NODE_COUNT;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Publishes under random faults, then checks that every subscriber got each message once and in the
 * order of its shard. QoS 1 devices stay on gateway 0, which never fails, so they too may see no
 * duplicate; QoS 2 devices also reconnect and lose their gateway.
 */
@Tag("slow")
class RandomFaultTest {
  private static final int KEY_COUNT = 4;
  private static final int STEP_COUNT = 400;

  private record Subscriber(Device device, String keyPrefix, int qos) {}

  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<String> published = new ArrayList<>();
  private SessionCluster cluster;
  private SplittableRandom random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldDeliverEveryMessageOnceInShardOrder(long seed) {
    runScenario(seed, 0);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldDeliverBroadcastsOnceInShardOrder(long seed) {
    runScenario(seed, 24);
  }

  /** The broadcast subscribers are offline for long periods, so that their filters have queues. */
  private void runScenario(long seed, int broadcastSubscriberCount) {
    cluster =
        new SessionCluster(
            seed, seed % 4 == 0 ? SessionConfig.DEFAULT : SessionCluster.TINY_CONFIG);
    if (seed % 3 != 0) {
      cluster.activateNewestVersion();
    }
    random = new SplittableRandom(seed);
    addSubscriber("+", 1);
    addSubscriber("+", 2);
    List<Device> broadcastDevices = new ArrayList<>();
    for (int count = 0; count < broadcastSubscriberCount; count++) {
      addSubscriber("+", 2);
      broadcastDevices.add(
          subscribers
              .getLast()
              .device()
              .subscribe("devices/k" + random.nextInt(KEY_COUNT) + "/commands", 2));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      broadcastDevices.forEach(this::changeConnectionRarely);
      if (random.nextInt(6) == 0) {
        injectFault();
      } else if (random.nextInt(40) == 0) {
        stopFaults();
        addSubscriber("k" + random.nextInt(KEY_COUNT), 1 + random.nextInt(2));
      } else {
        publishMessage();
      }
      cluster.getSimulator().runFor(Duration.ofNanos(random.nextLong(12_000_000)));
    }
    stopFaults();
    cluster.runForSeconds(6);
    broadcastDevices.forEach(device -> device.startConnect(0));
    for (Subscriber subscriber : subscribers) {
      if (subscriber.qos() == 2 && subscriber.device().closeReason != null) {
        subscriber.device().startConnect(1);
      }
    }
    cluster.runForSeconds(30);

    subscribers.forEach(this::assertReceivedExactlyOnce);
  }

  private void addSubscriber(String key, int qos) {
    // Everything published so far must count as acknowledged.
    cluster.getSimulator().runFor(Duration.ofMillis(3));
    Device device = new Device(cluster, "s" + subscribers.size());
    device.receiveMaximum = 1 + random.nextInt(8);
    device.connect(qos - 1).subscribe("devices/" + key + "/commands", qos);
    String keyPrefix = key.equals("+") ? "k" : key;
    // The list starts with the messages that the subscription must not get.
    published.stream()
        .filter(payload -> payload.startsWith(keyPrefix))
        .forEach(device.payloads::add);
    subscribers.add(new Subscriber(device, keyPrefix, qos));
  }

  private void changeConnectionRarely(Device device) {
    switch (random.nextInt(150)) {
      case 0 -> device.startConnect(random.nextInt(2));
      case 1, 2, 3, 4 -> device.dropConnection();
      default -> {}
    }
  }

  private void publishMessage() {
    String key = "k" + random.nextInt(KEY_COUNT);
    int shardIndex = random.nextInt(SHARD_COUNT);
    published.add(key + " #" + published.size() + " shard" + shardIndex);
    cluster.produce(
        new ShardId(COMMANDS, shardIndex),
        List.of(createMessage("devices/" + key + "/commands", 2, published.getLast())));
  }

  private void injectFault() {
    InMemoryShard sessionShard = cluster.getShard(new ShardId(0, random.nextInt(SHARD_COUNT)));
    InMemoryShard source = cluster.getShard(new ShardId(COMMANDS, random.nextInt(SHARD_COUNT)));
    switch (random.nextInt(10)) {
      case 0 -> cluster.failOver(sessionShard, random.nextInt(3));
      case 1 -> cluster.failOver(source, 0);
      case 2 -> cluster.restartNode(random.nextInt(STORAGE_NODE_COUNT));
      case 3 -> sessionShard.setCommitsHeld(random.nextInt(3) == 0);
      case 4 -> sessionShard.setWritable(random.nextInt(3) > 0);
      case 5 -> source.setCached(random.nextBoolean());
      case 6 -> cluster.getGateway(random.nextInt(2)).getProcess().resetConnections();
      case 7 -> {
        cluster.restartGateway(1);
        subscribers.stream()
            .filter(subscriber -> subscriber.qos() == 2)
            .forEach(subscriber -> subscriber.device().startConnect(1));
      }
      default -> reconnectSubscriber(subscribers.get(random.nextInt(subscribers.size())));
    }
  }

  private void reconnectSubscriber(Subscriber subscriber) {
    if (subscriber.qos() == 2) {
      if (random.nextBoolean()) {
        subscriber.device().dropConnection();
      }
      subscriber.device().startConnect(random.nextInt(2));
    }
  }

  private void stopFaults() {
    for (int index = 0; index < SHARD_COUNT; index++) {
      cluster.getShard(new ShardId(0, index)).setCommitsHeld(false);
      cluster.getShard(new ShardId(0, index)).setWritable(true);
    }
  }

  private void assertReceivedExactlyOnce(Subscriber subscriber) {
    assertThat(subscriber.device().closeReason).isNull();
    for (int index = 0; index < SHARD_COUNT; index++) {
      String suffix = "shard" + index;
      assertThat(subscriber.device().payloads)
          .filteredOn(payload -> payload.endsWith(suffix))
          .containsExactlyElementsOf(
              published.stream()
                  .filter(payload -> payload.startsWith(subscriber.keyPrefix()))
                  .filter(payload -> payload.endsWith(suffix))
                  .toList());
    }
  }
}
