package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.SHARD_COUNT;
import static io.onelog.session.testing.SessionCluster.STORAGE_NODE_COUNT;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes overlapping QoS 2 subscriptions while their sessions have full inboxes, queued records
 * and compacted ranges. A payload is the index of its message.
 */
class QueueChurnTest {
  private static final int KEY_COUNT = 3;
  private static final int SOURCE_COUNT = 2;
  private static final String WILDCARD_FILTER = "devices/+/commands";

  /**
   * A device and the messages that it must and may get.
   *
   * @param requiredByFilter the matching messages since each current subscription began
   * @param allowed the messages that matched a subscription when they were published
   */
  private record Subscriber(Device device, Map<String, BitSet> requiredByFilter, BitSet allowed) {}

  private final List<Subscriber> subscribers = new ArrayList<>();
  private SessionCluster cluster;
  private SplittableRandom random;
  private int messageCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldDeliverExactlyTheSubscribedMessagesInShardOrder(long seed) {
    startScenario(seed, SessionCluster.TINY_CONFIG, 16);
    runRandomSteps();
  }

  @Test
  void shouldDeliverQueuesAboveDefaultCapacity() {
    startScenario(0, SessionConfig.DEFAULT, 5);
    subscribers.forEach(subscriber -> subscriber.device().dropConnection());
    for (int count = 0; count < 20; count++) {
      publishMessages(1000);
    }
    cluster.runForSeconds(1);
    assertThat(cluster.getCount("onelog.session.queue.compactions")).isPositive();

    runRandomSteps();
  }

  private void startScenario(long seed, SessionConfig config, int subscriberCount) {
    cluster = new SessionCluster(seed, config);
    random = new SplittableRandom(seed);
    for (int index = 0; index < subscriberCount; index++) {
      subscribers.add(
          new Subscriber(new Device(cluster, "s" + index), new TreeMap<>(), new BitSet()));
      changeSubscription(subscribers.getLast(), WILDCARD_FILTER);
    }
  }

  private void runRandomSteps() {
    for (int step = 0; step < 300; step++) {
      // The last subscribers are rarely chosen, so their queues grow long.
      Subscriber subscriber =
          subscribers.get(random.nextInt(1 + random.nextInt(subscribers.size())));
      switch (random.nextInt(16)) {
        case 0 ->
            cluster.failOver(
                cluster.getShard(new ShardId(0, random.nextInt(SHARD_COUNT))), random.nextInt(2));
        case 1 -> cluster.restartNode(random.nextInt(STORAGE_NODE_COUNT));
        case 2 -> changeSubscription(subscriber, WILDCARD_FILTER);
        case 3, 4, 5 -> changeSubscription(subscriber, drawTopic());
        case 6, 7 -> connectDevice(subscriber.device(), true);
        case 8 -> subscriber.device().dropConnection();
        default -> publishMessages(1 + random.nextInt(4));
      }
      cluster.getSimulator().runFor(Duration.ofMillis(random.nextInt(3, 20)));
    }
    subscribers.forEach(subscriber -> connectDevice(subscriber.device(), true));
    cluster.runForSeconds(30);
    subscribers.forEach(this::assertDeliveries);
  }

  private void connectDevice(Device device, boolean acknowledging) {
    device.acknowledging = acknowledging;
    do {
      device.connect(random.nextInt(2));
    } while (device.session == null);
  }

  private void changeSubscription(Subscriber subscriber, String filter) {
    Device device = subscriber.device();
    connectDevice(device, random.nextBoolean());
    if (subscriber.requiredByFilter().containsKey(filter) && random.nextInt(4) > 0) {
      subscriber.requiredByFilter().remove(filter);
      List<Boolean> results = new ArrayList<>();
      device.handle.unsubscribe(List.of(filter), results::addAll);
      cluster.runUntil(() -> !results.isEmpty());
    } else {
      device.subscribe(filter, 2);
      subscriber.requiredByFilter().putIfAbsent(filter, new BitSet());
    }
    if (random.nextInt(4) > 0) {
      device.dropConnection();
    }
  }

  private String drawTopic() {
    return "devices/k" + random.nextInt(KEY_COUNT) + "/commands";
  }

  private void publishMessages(int count) {
    Map<ShardId, List<MqttMessage>> batches = new TreeMap<>();
    for (int remaining = count; remaining > 0; remaining--) {
      int index = messageCount++;
      String topic = drawTopic();
      batches
          .computeIfAbsent(new ShardId(COMMANDS, index % SOURCE_COUNT), _ -> new ArrayList<>())
          .add(createMessage(topic, 2, Integer.toString(index)));
      for (Subscriber subscriber : subscribers) {
        for (String filter : List.of(topic, WILDCARD_FILTER)) {
          BitSet required = subscriber.requiredByFilter().get(filter);
          if (required != null) {
            required.set(index);
            subscriber.allowed().set(index);
          }
        }
      }
    }
    batches.forEach(cluster::produce);
  }

  private void assertDeliveries(Subscriber subscriber) {
    BitSet received = new BitSet();
    int[] lastIndexes = new int[SOURCE_COUNT];
    Arrays.fill(lastIndexes, -1);
    for (String payload : subscriber.device().payloads) {
      int index = Integer.parseInt(payload);
      assertThat(index).as("index in shard order").isGreaterThan(lastIndexes[index % SOURCE_COUNT]);
      lastIndexes[index % SOURCE_COUNT] = index;
      received.set(index);
    }
    BitSet missing = new BitSet();
    subscriber.requiredByFilter().values().forEach(missing::or);
    missing.andNot(received);
    assertThat(missing.stream()).as("missing messages").isEmpty();
    received.andNot(subscriber.allowed());
    assertThat(received.stream()).as("messages without a subscription").isEmpty();
  }
}
