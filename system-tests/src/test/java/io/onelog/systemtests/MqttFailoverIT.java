package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * MQTT.js, Mosquitto's clients, retained messages and shared subscriptions, through the kill of
 * every storage node in turn, and so of every leader. {@link NodeFailureIT} does the same for Paho
 * and HiveMQ.
 */
class MqttFailoverIT {
  @RegisterExtension
  static final LocalCluster CLUSTER = new LocalCluster(1, Map.of("ONELOG_MQTT_WEBSOCKET", "true"));

  private static final int MESSAGES_PER_STEP = 10;
  private static final int MESSAGE_COUNT = MESSAGES_PER_STEP * 2 * LocalCluster.STORAGE_NODE_COUNT;
  private static final List<String> NUMBERS =
      IntStream.range(0, MESSAGE_COUNT).mapToObj(String::valueOf).toList();

  private final ClusterNode gateway = CLUSTER.getNode(LocalCluster.STORAGE_NODE_COUNT);
  private final List<AutoCloseable> clients = new ArrayList<>();

  private interface Step {
    void run(List<String> payloads) throws Exception;
  }

  @AfterEach
  void closeClients() throws Exception {
    for (AutoCloseable client : clients) {
      client.close();
    }
  }

  @Test
  void shouldServeMqttJsAndMosquittoWithoutLossOrDuplicate() throws Exception {
    Device dispatcher = connectDevice();
    dispatcher.subscribe("devices/+/readings", 2);
    Map<String, Program> programs = new TreeMap<>();
    for (String variant : List.of("mqtt-4", "mqtt-5", "ws-4", "ws-5")) {
      String[] parts = variant.split("-", -1);
      programs.put(
          variant,
          startProgram(
              "node src/test/clients/mqtt/echo.js %s://%s %s %s"
                  .formatted(parts[0], gateway.getMqttAddress(), parts[1], variant)));
    }
    assertThat(dispatcher.takePayloads(programs.size())).containsOnly("ready");
    List<Program> subscribers = new ArrayList<>();
    for (String version : List.of("mqttv311", "mqttv5")) {
      String subscribe = formatMosquitto("sub", "numbers") + " -c -i " + version + " -V " + version;
      Program.run(subscribe + " -E");
      subscribers.add(startProgram(subscribe + " -C " + MESSAGE_COUNT));
    }

    runThroughKills(
        payloads -> {
          Program.run(formatMosquitto("pub", "numbers") + " -l", payloads.toArray(String[]::new));
          for (String payload : payloads) {
            for (String id : programs.keySet()) {
              dispatcher.publish("devices/" + id + "/commands", 2, payload);
            }
            assertThat(dispatcher.takePayloads(programs.size())).containsOnly(payload);
          }
        });

    for (Program subscriber : subscribers) {
      assertThat(subscriber.awaitOutput()).isEqualTo(NUMBERS);
    }
    for (Map.Entry<String, Program> program : programs.entrySet()) {
      dispatcher.publish("devices/" + program.getKey() + "/commands", 2, "stop");
      program.getValue().awaitOutput();
      assertThat(new KafkaClients(CLUSTER).readValues("readings", program.getKey()))
          .hasSize(MESSAGE_COUNT + 2)
          .containsSequence(NUMBERS);
    }
  }

  @Test
  void shouldKeepRetainedMessagesAndSharedSubscriptions() throws Exception {
    List<Device> workers = List.of(connectDevice(), connectDevice());

    for (Device worker : workers) {
      worker.subscribe("$share/workers/tariffs/+", 2);
    }
    List<String> retained = new ArrayList<>();

    runThroughKills(
        payloads -> {
          for (String payload : payloads) {
            Program.run(formatMosquitto("pub", "tariffs/" + payload) + " -r -m " + payload);
          }
          retained.addAll(payloads);
          Device collector = connectDevice();
          collector.subscribe("tariffs/#", 2);
          assertThat(collector.takePayloads(retained.size()))
              .containsExactlyInAnyOrderElementsOf(retained);
          collector.disconnect();
        });

    List<String> shared = new ArrayList<>();
    await("the shared messages")
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () -> {
              workers.forEach(worker -> shared.addAll(worker.drainPayloads()));
              return shared.size() >= MESSAGE_COUNT;
            });
    assertThat(shared).containsExactlyInAnyOrderElementsOf(NUMBERS);
  }

  /** Runs {@code step} right after each kill, and again after the restart. */
  private static void runThroughKills(Step step) throws Exception {
    int index = 0;
    for (ClusterNode node : CLUSTER.getStorageNodes()) {
      node.kill();
      step.run(NUMBERS.subList(index, index + MESSAGES_PER_STEP));
      node.restart();
      step.run(NUMBERS.subList(index + MESSAGES_PER_STEP, index + 2 * MESSAGES_PER_STEP));
      CLUSTER.awaitRecovery();
      index += 2 * MESSAGES_PER_STEP;
    }
  }

  private Device connectDevice() throws Exception {
    Device device = MqttLibrary.HIVEMQ_5.createDevice();
    clients.add(device);
    device.connect(gateway);
    return device;
  }

  private Program startProgram(String commandLine) throws IOException {
    Program program = new Program(commandLine);
    clients.add(program);
    return program;
  }

  private String formatMosquitto(String program, String topic) {
    return "mosquitto_%s -h %s -p %d -q 2 -t %s"
        .formatted(
            program, gateway.getMqttAddress().host(), gateway.getMqttAddress().port(), topic);
  }
}
