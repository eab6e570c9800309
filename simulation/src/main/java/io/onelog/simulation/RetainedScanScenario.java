package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** A subscription gets each retained message as of its start, before the change that follows it. */
final class RetainedScanScenario extends RetainedScenario {
  private static final int DELETION_COUNT = 15;
  private static final int SUBSCRIBER_COUNT = 4;
  private static final List<Fault> LEADER_FAULTS =
      List.of(Fault.CRASH, Fault.QUICK_RESTART, Fault.POWER_LOSS);

  RetainedScanScenario(Simulation simulation) {
    super("retained-scan", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createRetainedStream();
    IntStream.range(0, DELETION_COUNT).forEach(this::subscribeDuringDeletion);
    replaceDuringScan(partition);
  }

  private void subscribeDuringDeletion(int index) {
    ScriptedDevice publisher = connectDevice("publisher");
    ScriptedDevice subscriber = connectDevice("subscriber");
    String topic = formatTopic("d" + index);
    publishRetained(publisher, topic, "value");

    simulator.schedule(drawDelay(), () -> publisher.sendRetained(topic, ""));
    simulator.runFor(drawDelay());
    require(subscriber.subscribe(topic) == 2, "the subscription was refused");
    simulator.runFor(Duration.ofSeconds(1));

    List<String> payloads = subscriber.getPayloads();
    require(
        payloads.isEmpty() || payloads.equals(List.of("value", "")),
        topic + " delivered " + payloads);
    subscriber.disconnect(true);
    publisher.disconnect(true);
  }

  private Duration drawDelay() {
    return Duration.ofNanos(random.nextLong(Duration.ofMillis(4).toNanos()));
  }

  private void replaceDuringScan(TopicPartition partition) {
    int topicCount = random.nextInt(2, 16);
    // A copy of this size fills a segment.
    String padding = "x".repeat(Draws.drawValue(random, 0, 8_300));
    List<String> oldPayloads =
        IntStream.range(0, topicCount)
            .mapToObj(index -> "old" + index + (index == 0 ? padding : ""))
            .toList();
    ScriptedDevice publisher = connectDevice("publisher");
    publishRetained(connectDevice("large"), formatTopic("d0"), oldPayloads.getFirst());
    IntStream.range(1, topicCount)
        .forEach(
            index -> publishRetained(publisher, formatTopic("d" + index), oldPayloads.get(index)));
    if (random.nextBoolean()) {
      fillStream(partition);
    }
    List<ScriptedDevice> subscribers =
        IntStream.range(0, SUBSCRIBER_COUNT).mapToObj(this::subscribeAndAbort).toList();

    IntStream.range(0, topicCount)
        .forEach(index -> publishRetained(publisher, formatTopic("d" + index), "new" + index));
    fillStream(partition);
    ShardId shardId = cluster.getShardId(partition);
    SimulatedNode leader =
        requireNonNull(cluster.findNode(cluster.getMetadata().getLeaderId(shardId)));
    faults.injectFault(Draws.drawElement(random, LEADER_FAULTS), leader);
    simulator.runFor(SETTLE_DURATION);
    simulation.recover();

    List<ScriptedDevice> resumed =
        IntStream.range(0, SUBSCRIBER_COUNT)
            .mapToObj(index -> connectDevice("subscriber" + index))
            .toList();
    for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
      verifyDeliveries(subscribers.get(index), resumed.get(index), oldPayloads);
    }
  }

  private ScriptedDevice subscribeAndAbort(int index) {
    ScriptedDevice subscriber = connectDevice("subscriber" + index);
    require(subscriber.subscribe(formatTopic("+")) == 2, "the subscription was refused");
    subscriber.abort();
    return subscriber;
  }

  private void verifyDeliveries(
      ScriptedDevice first, ScriptedDevice resumed, List<String> oldPayloads) {
    for (int index = 0; index < oldPayloads.size(); index++) {
      String replacement = "new" + index;
      waitUntil(
          () -> resumed.getPayloads().contains(replacement), () -> replacement + " is missing");
      List<String> payloads =
          Stream.concat(first.getPayloads().stream(), resumed.getPayloads().stream()).toList();
      require(
          payloads.subList(0, payloads.indexOf(replacement)).contains(oldPayloads.get(index)),
          replacement + " does not follow the message that it has replaced");
    }
  }
}
