package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Devices that publish the readings 1, 2, 3... at QoS 2, and a {@code read_committed} consumer of
 * an application's output. Each reading must cause exactly one output, in order.
 */
final class BillingRun implements AutoCloseable {
  static final IntToLongFunction RUNNING_TOTAL = count -> (long) count * (count + 1) / 2;
  static final IntToLongFunction COPY = count -> count;

  private static final int DEVICE_COUNT = 6;
  private static final int MAX_UNBILLED_COUNT = 10;
  private static final Duration PUBLISH_INTERVAL = Duration.ofMillis(20);

  /** Longer than the failure timeout, so that a frozen node loses its leaderships. */
  private static final Duration PAUSE = Duration.ofSeconds(4);

  private record Meter(Device device, AtomicInteger publishedCount, AtomicInteger billedCount) {}

  private final LocalCluster cluster;
  private final Map<String, Meter> metersById = new HashMap<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> publishers = new ArrayList<>();
  private final Future<?> reader;
  private volatile boolean isStopping;

  /** The devices use the last node of {@code cluster}, which must be a gateway only. */
  BillingRun(LocalCluster cluster, String outputTopic, IntToLongFunction expectedOutput)
      throws Exception {
    this.cluster = cluster;
    try (Admin admin = new KafkaClients(cluster).createAdmin()) {
      admin
          .createTopics(List.of(new NewTopic(outputTopic, LocalCluster.SHARD_COUNT, (short) 3)))
          .all()
          .get();
    }
    for (int index = 0; index < DEVICE_COUNT; index++) {
      Meter meter =
          new Meter(MqttLibrary.HIVEMQ_5.createDevice(), new AtomicInteger(), new AtomicInteger());
      meter.device().connect(cluster.getNodes().getLast());
      metersById.put(meter.device().getId(), meter);
      publishers.add(executor.submit(() -> publishReadings(meter), null));
    }
    reader = executor.submit(() -> readOutput(outputTopic, expectedOutput));
  }

  private void publishReadings(Meter meter) {
    try {
      while (!isStopping) {
        if (meter.publishedCount().get() - meter.billedCount().get() < MAX_UNBILLED_COUNT) {
          meter
              .device()
              .publish(
                  meter.device().getReadingsTopic(),
                  2,
                  Integer.toString(meter.publishedCount().incrementAndGet()));
        }
        Thread.sleep(PUBLISH_INTERVAL);
      }
    } catch (Exception e) {
      throw new IllegalStateException("publishing has failed", e);
    }
  }

  private void readOutput(String topic, IntToLongFunction expectedOutput) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, LocalCluster.SHARD_COUNT)
              .mapToObj(index -> new TopicPartition(topic, index))
              .toList());
      while (!executor.isShutdown()) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          Meter meter = metersById.get(record.key());
          // Other keys are those of an earlier test's devices.
          if (meter != null) {
            assertThat(Long.parseLong(record.value()))
                .as("%s", record)
                .isEqualTo(expectedOutput.applyAsLong(meter.billedCount().get() + 1));
            meter.billedCount().incrementAndGet();
          }
        }
      }
    }
  }

  /** Waits until readings that are published after this call have been billed for every device. */
  void awaitProgress(Program application) throws Exception {
    Map<Meter, Integer> targets = new HashMap<>();
    metersById
        .values()
        .forEach(meter -> targets.put(meter, meter.publishedCount().get() + MAX_UNBILLED_COUNT));
    awaitCounts(targets, application);
  }

  private void awaitCounts(Map<Meter, Integer> targets, Program application) throws Exception {
    try {
      await("output for every device")
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () ->
                  reader.isDone()
                      || targets.entrySet().stream()
                          .allMatch(
                              target -> target.getKey().billedCount().get() >= target.getValue()));
    } finally {
      application.saveErrors(cluster.getDirectory().resolve("application.log"));
    }
    if (reader.isDone()) {
      reader.get();
    }
  }

  /** Kills the application's coordinator and freezes the next one. Both also lead other shards. */
  void failCoordinators(Program application) throws Exception {
    ClusterNode killed = findCoordinator();
    killed.kill();
    awaitProgress(application);
    killed.restart();
    cluster.awaitRecovery();
    ClusterNode frozen = findCoordinator();
    frozen.freeze();
    Thread.sleep(PAUSE);
    frozen.resume();
    awaitProgress(application);
  }

  /** Returns the coordinator of the transaction that has started last. */
  private ClusterNode findCoordinator() throws Exception {
    try (Admin admin = new KafkaClients(cluster).createAdmin()) {
      List<String> ids =
          admin.listTransactions().all().get().stream()
              .map(TransactionListing::transactionalId)
              .toList();
      TransactionDescription latest =
          Collections.max(
              admin.describeTransactions(ids).all().get().values(),
              Comparator.comparingLong(
                  description -> description.transactionStartTimeMs().orElse(0)));
      return cluster.getNode(latest.coordinatorId());
    }
  }

  /**
   * Freezes {@code application} until a successor has taken over, resumes it beside that, and then
   * kills the successor.
   */
  void failApplication(Program application, Callable<Program> successorStarter) throws Exception {
    failApplication(application, successorStarter, () -> true);
  }

  /** As the other overload, but kills the successor only once {@code hasRejoined} holds. */
  void failApplication(
      Program application, Callable<Program> successorStarter, Callable<Boolean> hasRejoined)
      throws Exception {
    application.sendSignal("STOP");
    try (Program successor = successorStarter.call()) {
      awaitProgress(successor);
      application.sendSignal("CONT");
      await("the resumed application to rejoin").atMost(LocalCluster.TIMEOUT).until(hasRejoined);
      awaitProgress(successor);
    }
    awaitProgress(application);
  }

  /** Stops the devices, and waits until each has its exact total. */
  void finish(Program application) throws Exception {
    isStopping = true;
    for (Future<?> publisher : publishers) {
      publisher.get();
    }
    Map<Meter, Integer> targets = new HashMap<>();
    metersById.values().forEach(meter -> targets.put(meter, meter.publishedCount().get()));
    awaitCounts(targets, application);
    targets.forEach((meter, count) -> assertThat(meter.billedCount()).hasValue(count));
  }

  @Override
  public void close() {
    isStopping = true;
    executor.close();
    metersById.values().forEach(meter -> meter.device().close());
  }
}
