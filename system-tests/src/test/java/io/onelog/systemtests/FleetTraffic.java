package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Devices of every library, at QoS 1 and 2, on a node that the test does not fault. Each repeats a
 * cycle of one numbered reading and one numbered command. A lost connection, or a missing,
 * duplicated or reordered message, fails the test.
 */
final class FleetTraffic implements AutoCloseable {
  private static final int CYCLES_PER_PROGRESS_CHECK = 20;

  private record Worker(Device device, AtomicInteger cycleCount, Future<?> result) {}

  private final KafkaClients kafka;
  private final KafkaProducer<String, String> producer;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Worker> workers = new ArrayList<>();
  private volatile boolean isStopping;

  FleetTraffic(LocalCluster cluster, ClusterNode node) throws Exception {
    kafka = new KafkaClients(cluster);
    producer = kafka.createProducer("none");
    for (MqttLibrary library : MqttLibrary.values()) {
      startWorker(library.createDevice(), node, 1);
      startWorker(library.createDevice(), node, 2);
    }
  }

  /** Waits until every device has completed further cycles. */
  void awaitProgress() throws Exception {
    List<Integer> startCounts = workers.stream().map(worker -> worker.cycleCount().get()).toList();
    for (int i = 0; i < workers.size(); i++) {
      Worker worker = workers.get(i);
      int targetCount = startCounts.get(i) + CYCLES_PER_PROGRESS_CHECK;
      await("progress of " + worker.device().getId())
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> worker.result().isDone() || worker.cycleCount().get() >= targetCount);
      if (worker.result().isDone()) {
        worker.result().get();
      }
    }
  }

  /** Stops the traffic and checks that the log holds each reading and command once, in order. */
  void stopAndAudit() throws Exception {
    isStopping = true;
    for (Worker worker : workers) {
      worker.result().get();
      List<String> expected =
          IntStream.range(0, worker.cycleCount().get()).mapToObj(String::valueOf).toList();
      assertThat(kafka.readValues("readings", worker.device().getId())).isEqualTo(expected);
      assertThat(kafka.readValues("commands", worker.device().getId())).isEqualTo(expected);
    }
  }

  @Override
  public void close() {
    isStopping = true;
    executor.shutdownNow();
    producer.close(LocalCluster.TIMEOUT);
    workers.forEach(worker -> worker.device().close());
  }

  private void startWorker(Device device, ClusterNode node, int qos) throws Exception {
    device.connect(node);
    device.subscribe(device.getCommandsTopic(), qos);
    AtomicInteger cycleCount = new AtomicInteger();
    Future<?> result =
        executor.submit(
            () -> {
              while (!isStopping) {
                runCycle(device, qos, String.valueOf(cycleCount.get()));
                cycleCount.incrementAndGet();
              }
              return null;
            });
    workers.add(new Worker(device, cycleCount, result));
  }

  private void runCycle(Device device, int qos, String number) throws Exception {
    Future<?> command = producer.send(new ProducerRecord<>("commands", device.getId(), number));
    device.publish(device.getReadingsTopic(), qos, number);
    command.get();
    assertThat(device.takePayloads(1)).as("command for %s", device.getId()).containsExactly(number);
  }
}
