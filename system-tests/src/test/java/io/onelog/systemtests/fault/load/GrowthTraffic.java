package io.onelog.systemtests.fault.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.core.HostPort;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * Stock clients on a stream that grows: devices of each MQTT library, and a group of each protocol
 * with {@code auto.offset.reset=latest} and default timers. Every reader must get each device's
 * messages in order and without a gap, and a QoS 2 message must be stored once.
 */
public final class GrowthTraffic implements AutoCloseable {
  private static final int DEVICE_COUNT = 16;
  private static final Duration READING_INTERVAL = Duration.ofMillis(20);
  private static final List<String> PROTOCOLS = List.of("classic", "consumer");

  private final KafkaSettings settings;
  private final String stream;
  private final List<LoadDevice> devices = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> acknowledgedCounts = new ConcurrentHashMap<>();
  private final Map<String, Map<String, Long>> receivedCountsByReader = new ConcurrentHashMap<>();
  private final Map<MessageId, String> positionsByMessage = new ConcurrentHashMap<>();
  private final Set<MessageId> sentMessages = ConcurrentHashMap.newKeySet();
  private final Set<MessageId> skippedMessages = ConcurrentHashMap.newKeySet();
  private volatile boolean isWriting;
  private volatile boolean isRunning = true;

  /** Starts the clients on {@code stream} of a cluster without security. */
  public GrowthTraffic(LocalCluster cluster, String stream) throws Exception {
    this(
        new KafkaSettings(cluster.getBootstrapServers(), null, ClientTimeouts.SHORT),
        cluster.getNodes().stream().map(ClusterNode::getMqttAddress).toList(),
        stream,
        1);
  }

  GrowthTraffic(KafkaSettings settings, List<HostPort> gateways, String stream, long seed)
      throws Exception {
    this.settings = settings;
    this.stream = stream;
    History history = new History();
    history.addListener(this::recordEvent);
    PROTOCOLS.forEach(this::startGroup);
    Random random = new Random(seed);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      LoadDevice device =
          new LoadDevice(stream, index, gateways, settings.security(), history, random.nextLong());
      if (settings.security() != null) {
        settings.security().createDevice(device.getId());
      }
      devices.add(device);
      device.start();
      startThread(() -> runDevice(device));
    }
    await("the first commit of each group")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> PROTOCOLS.stream().allMatch(receivedCountsByReader::containsKey));
    isWriting = true;
    awaitProgress();
  }

  /**
   * Returns once the stream has {@code shardCount} partitions, whichever request has added them.
   */
  public void addPartitions(int shardCount) {
    try (Admin admin = settings.createAdmin()) {
      await("partitionCount=" + shardCount)
          .atMost(LocalCluster.TIMEOUT.multipliedBy(2))
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                var topic = admin.describeTopics(List.of(stream)).allTopicNames().get().get(stream);
                if (topic.partitions().size() < shardCount) {
                  admin
                      .createPartitions(Map.of(stream, NewPartitions.increaseTo(shardCount)))
                      .all()
                      .get();
                }
              });
    }
  }

  /** Waits until each reader has a new message of each of its devices, and checks the history. */
  public void awaitProgress() {
    Map<String, Long> expectedCounts = new TreeMap<>();
    devices.forEach(
        device ->
            expectedCounts.put(
                device.getId(), acknowledgedCounts.getOrDefault(device.getId(), 0L) + 1));
    await("the readers of " + stream)
        .atMost(LocalCluster.TIMEOUT)
        .failFast(() -> assertThat(violations).isEmpty())
        .untilAsserted(
            () ->
                expectedCounts.forEach(
                    (id, count) ->
                        listReaders(id)
                            .forEach(
                                reader ->
                                    assertThat(getReceivedCounts(reader).getOrDefault(id, 0L))
                                        .as("messages of %s at %s", id, reader)
                                        .isGreaterThanOrEqualTo(count))));
    assertThat(violations).isEmpty();
  }

  /** A library refuses a publish just after its connection is cut, which skips that sequence. */
  public boolean wasSent(String deviceId, long sequence) {
    return sentMessages.contains(new MessageId(new Series(stream, deviceId), sequence));
  }

  /** Returns the ids of the devices, which are their keys. */
  public List<String> listDeviceIds() {
    return devices.stream().map(LoadDevice::getId).toList();
  }

  @Override
  public void close() throws IOException {
    isRunning = false;
    for (LoadDevice device : devices) {
      device.close();
    }
    await("exit of the client threads")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> threads.stream().noneMatch(Thread::isAlive));
  }

  private static boolean usesQos2(String deviceId) {
    return deviceId.contains("-qos2-");
  }

  /** A device at QoS 2 subscribes to its own messages. */
  private static List<String> listReaders(String deviceId) {
    return Stream.concat(PROTOCOLS.stream(), Stream.of(deviceId).filter(GrowthTraffic::usesQos2))
        .toList();
  }

  private Map<String, Long> getReceivedCounts(String reader) {
    return receivedCountsByReader.computeIfAbsent(reader, _ -> new ConcurrentHashMap<>());
  }

  private void recordEvent(Event event) {
    switch (event) {
      case Event.Acknowledged(MessageId message) ->
          acknowledgedCounts.merge(message.series().key(), message.sequence() + 1, Math::max);
      case Event.Sent(MessageId message, boolean _) -> recordSend(message);
      case Event.Delivered delivered -> recordReceipt(delivered.device(), delivered.message());
      default -> {}
    }
  }

  private void recordSend(MessageId message) {
    sentMessages.add(message);
    if (message.sequence() == MessageId.CORRUPT) {
      violations.add("the proxy cannot identify a publish of " + message.series());
    } else if (skippedMessages.contains(message)) {
      violations.add(message + " was sent after a reader had skipped it");
    }
  }

  /** A group repeats what it has not committed, and a device resends at QoS 1. */
  private void recordReceipt(String reader, MessageId message) {
    Map<String, Long> counts = getReceivedCounts(reader);
    long count = counts.getOrDefault(message.series().key(), 0L);
    for (long sequence = count; sequence < message.sequence(); sequence++) {
      MessageId skipped = new MessageId(message.series(), sequence);
      skippedMessages.add(skipped);
      if (sentMessages.contains(skipped)) {
        violations.add("%s got %s without %s".formatted(reader, message, skipped));
      }
    }
    counts.merge(message.series().key(), message.sequence() + 1, Math::max);
  }

  private void runDevice(LoadDevice device) {
    try {
      while (isRunning) {
        device.runCycle(isWriting);
        Thread.sleep(READING_INTERVAL);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void startGroup(String protocol) {
    KafkaConsumer<String, byte[]> consumer =
        settings.createConsumer(
            Map.of(
                "group.id",
                stream + "-" + protocol,
                "group.protocol",
                protocol,
                "auto.offset.reset",
                "latest",
                "enable.auto.commit",
                true));
    startThread(
        () -> {
          consumer.subscribe(List.of(stream));
          while (isRunning) {
            consumer
                .poll(KafkaSettings.POLL_TIMEOUT)
                .forEach(record -> recordRead(protocol, record));
            if (!isWriting && !consumer.assignment().isEmpty()) {
              consumer.assignment().forEach(consumer::position);
              consumer.commitSync();
              getReceivedCounts(protocol);
            }
          }
          consumer.close(CloseOptions.timeout(KafkaSettings.REQUEST_TIMEOUT));
        });
  }

  private void recordRead(String protocol, ConsumerRecord<String, byte[]> record) {
    MessageId message = MessageId.decode(new Series(stream, record.key()), record.value());
    String position = record.partition() + "@" + record.offset();
    String firstPosition = positionsByMessage.computeIfAbsent(message, _ -> position);
    if (usesQos2(record.key()) && !firstPosition.equals(position)) {
      violations.add("%s is at %s and at %s".formatted(message, firstPosition, position));
    }
    recordReceipt(protocol, message);
  }

  private void startThread(Runnable task) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler((_, error) -> violations.add("a client failed with " + error))
            .start(task));
  }
}
