package io.onelog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Fills shares of the smallest permitted heap with small items, whose overhead is the greatest, and
 * compares the growth of the live heap with each share.
 */
class HeapSharesIT {
  private static final long HEAP_BYTES = 128 << 20;

  /** The buffers and classes that the first requests of a kind allocate. */
  private static final long TOLERANCE_BYTES = 8 << 20;

  private static final int REQUESTS_PER_CLIENT = 100;
  private static final int FILTERS_PER_REQUEST = 10;
  private static final int MAX_CLIENT_COUNT = 2_000;
  private static final byte QUOTA_EXCEEDED = (byte) 0x97;

  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(
          0, Map.of("JAVA_OPTS", "-Xmx" + HEAP_BYTES, "ONELOG_TUNING_STORAGE_WAL_BYTES", "16MiB"));

  @Test
  void shouldFitFullSharesIntoSmallestHeapAndRestart() throws Exception {
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice()) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getReadingsTopic(), 1);
      device.publish(device.getReadingsTopic(), 1, "before");
      assertThat(device.takePayloads(1)).containsExactly("before");
    }
    long maxLiveBytes = measureLiveHeapBytes() + TOLERANCE_BYTES;
    // Sessions are last, because each client of the other shares needs one.
    for (HeapShare share : List.of(HeapShare.values()).reversed()) {
      Optional<IntFunction<byte[]>> encoder = findRequestEncoder(share);
      if (encoder.isPresent()) {
        // The full collection of the last measurement may have exceeded the failure timeout.
        CLUSTER.awaitRecovery();
        fillShare(encoder.get());
        maxLiveBytes += share.computeBytes(HEAP_BYTES, true);
        assertThat(
                CLUSTER
                    .getNode(0)
                    .fetchMetric("onelog_budget_used_ratio", share.name().toLowerCase(Locale.ROOT)))
            .as("used ratio of %s", share)
            .isGreaterThan(0.5);
        assertThat(measureLiveHeapBytes())
            .as("live heap with %s full", share)
            .isLessThan(maxLiveBytes);
      }
    }

    CLUSTER.reopen();
    CLUSTER.awaitRecovery();

    assertThat(measureLiveHeapBytes()).as("live heap after the restart").isLessThan(maxLiveBytes);
    assertThat(CLUSTER.getNode(0).fetchMetric("onelog_budget_used_ratio", "sessions"))
        .isGreaterThan(0.5);
    try (RawClient client = connectClient(0)) {
      client.writeUnlessClosed(encodeRetainedPublish(0));
      assertThat(readReasonCode(client)).isZero();
    }
  }

  /** The switch has no default, so a new share does not compile until it is listed. */
  private static Optional<IntFunction<byte[]>> findRequestEncoder(HeapShare share) {
    return switch (share) {
      case SESSIONS -> Optional.of(HeapSharesIT::encodeSubscribe);
      case RETAINED_MESSAGES -> Optional.of(HeapSharesIT::encodeRetainedPublish);
      // MqttLimitsIT and KafkaLimitsIT load these on small heaps.
      case MQTT_BUFFERS, PUBLISH_BUFFERS, KAFKA_BUFFERS, DELIVERIES -> Optional.empty();
      // No test fills these on a real heap.
      case INBOXES,
          PACKET_IDS,
          CLIENT_FENCES,
          PRODUCERS,
          TRANSACTIONS,
          SHARD_REPLICAS,
          CONTROLLER,
          MQTT_CONNECTIONS,
          GROUP_MEMBERS,
          STORAGE_CACHES ->
          Optional.empty();
    };
  }

  private static void fillShare(IntFunction<byte[]> encoder) throws IOException {
    boolean isRefused = false;
    for (int clientIndex = 0; !isRefused; clientIndex++) {
      assertThat(clientIndex).as("clients without a refusal").isLessThan(MAX_CLIENT_COUNT);
      try (RawClient client = connectClient(clientIndex)) {
        WireWriter requests = new WireWriter();
        for (int index = 0; index < REQUESTS_PER_CLIENT; index++) {
          requests.writeRaw(encoder.apply(clientIndex * REQUESTS_PER_CLIENT + index));
        }
        client.writeUnlessClosed(requests.toByteArray());
        for (int index = 0; index < REQUESTS_PER_CLIENT; index++) {
          isRefused |= readReasonCode(client) == QUOTA_EXCEEDED;
        }
      }
    }
  }

  /** Connects with a session expiry of one hour. */
  private static RawClient connectClient(int clientIndex) throws IOException {
    RawClient client = new RawClient(CLUSTER.getNode(0).getMqttAddress());
    WireWriter body = writeString(new WireWriter(), "MQTT").writeByte(5).writeByte(0).writeShort(0);
    body.writeByte(5).writeByte(0x11).writeInt(3_600);
    client.writeUnlessClosed(encodePacket(0x10, writeString(body, "c" + clientIndex)));
    assertThat(client.readShortPacket()[3]).as("reason code of CONNACK").isZero();
    return client;
  }

  /** Returns the reason code of a PUBACK, or the last one of a SUBACK. */
  private static byte readReasonCode(RawClient client) throws IOException {
    byte[] packet = client.readShortPacket();
    if (packet[0] == 0x40) {
      return packet.length > 4 ? packet[4] : 0;
    }
    return packet[packet.length - 1];
  }

  private static byte[] encodeSubscribe(int requestIndex) {
    WireWriter body =
        new WireWriter().writeShort(requestIndex % REQUESTS_PER_CLIENT + 1).writeByte(0);
    for (int index = 0; index < FILTERS_PER_REQUEST; index++) {
      writeString(body, "devices/" + (requestIndex * FILTERS_PER_REQUEST + index) + "/commands")
          .writeByte(1);
    }
    return encodePacket(0x82, body);
  }

  private static byte[] encodeRetainedPublish(int requestIndex) {
    WireWriter body = writeString(new WireWriter(), "r/" + requestIndex);
    return encodePacket(
        0x33, body.writeShort(requestIndex % REQUESTS_PER_CLIENT + 1).writeByte(0).writeByte('x'));
  }

  private static WireWriter writeString(WireWriter writer, String asciiText) {
    return writer.writeShort(asciiText.length()).writeRaw(asciiText.getBytes(UTF_8));
  }

  private static byte[] encodePacket(int headerByte, WireWriter body) {
    return new WireWriter().writeByte(headerByte).writeBytes(body.toByteArray()).toByteArray();
  }

  /** Returns the total of node 0's class histogram, which follows a full collection. */
  private static long measureLiveHeapBytes() throws IOException, InterruptedException {
    String pid = Files.readString(CLUSTER.getDirectory().resolve("node-0.pid")).strip();
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process process =
        new ProcessBuilder(jcmd.toString(), pid, "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).as(output).isZero();
    return Long.parseLong(output.substring(output.lastIndexOf(' ') + 1));
  }
}
