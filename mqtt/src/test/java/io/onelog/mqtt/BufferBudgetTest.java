package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.onelog.core.net.InputState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BufferBudgetTest {
  private static final int MAX_BYTES = 200_000;
  private static final int CLIENT_COUNT = 24;

  private final GatewayFixture fixture =
      new GatewayFixture(
          new MqttConfig(
              MqttConfig.ClientLimits.DEFAULT,
              new MqttConfig.Capacity(100, 2, 2, 2000, 3000, 50_000, MAX_BYTES, MAX_BYTES),
              MqttConfig.Timeouts.DEFAULT,
              MqttConfig.Features.DEFAULT));

  @Test
  void shouldChargeCapacityOfReceiveBuffers() {
    for (int index = 0; index < 11; index++) {
      fixture.connect(MQTT_3_1_1).send(createLargePublish().limit(17_000));
    }

    assertThat(fixture.gateway.getConnectionCount()).isBetween(1, MAX_BYTES / (32 << 10));
  }

  @Test
  void shouldChargeUnsentOutputOfClosedConnections() {
    int payloadBytes = 30_000;
    List<TestClient> clients = new ArrayList<>();
    for (int index = 0; index < 15; index++) {
      clients.add(fixture.connect(MQTT_3_1_1));
      clients.getLast().socket.setReadEnabled(false);
      fixture.getSession().deliver(1, 1, payloadBytes);
      clients.getLast().send(MqttMessage.DISCONNECT);
    }

    clients.forEach(client -> client.socket.setReadEnabled(true));

    int unsentBytes = payloadBytes - 4096;
    assertThat(clients)
        .filteredOn(client -> client.takeEvents().contains("PUBLISH 1"))
        .hasSizeBetween(1, MAX_BYTES / unsentBytes);
  }

  @Test
  void shouldFinishConcurrentUploadsThatTogetherExceedLimit() {
    List<Upload> uploads = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      uploads.add(new Upload());
    }

    for (int round = 0; round < 1000 && !uploads.isEmpty(); round++) {
      uploads.forEach(Upload::sendChunk);
      fixture.settleNetwork();
      uploads.forEach(Upload::restartIfClosed);
      uploads.removeIf(upload -> !upload.packet.hasRemaining());
    }

    assertThat(fixture.publisher.writes).hasSize(CLIENT_COUNT);
  }

  /** The upload exceeds the limit alone, or together with the unsent output. */
  @ParameterizedTest
  @ValueSource(ints = {1, 80_000})
  void shouldKeepSmallIncompletePacketWhenUploadExceedsLimit(int unsentBytes) {
    fixture.connect(MQTT_3_1_1).socket.setReadEnabled(false);
    fixture.getSession().deliver(1, 1, unsentBytes);
    TestClient device = fixture.connect(MQTT_3_1_1);
    device.send(createLargePublish().limit(10));
    TestClient uploader = fixture.connect(MQTT_3_1_1);

    uploader.send(ByteBuffer.wrap(HexFormat.of().parseHex("30808020000161")));
    for (int sentBytes = 0; sentBytes < MAX_BYTES; sentBytes += 4000) {
      uploader.send(ByteBuffer.allocate(4000));
    }

    assertThat(uploader.socket.pollInputState()).isEqualTo(InputState.CLOSED);
    assertThat(device.socket.pollInputState()).isNotEqualTo(InputState.CLOSED);
  }

  @Test
  void shouldHoldOnlyLargePublishesWhileSharedPublishBufferIsFull() {
    fixture.publisher.sharedCapacityBytes = 1000;

    fixture.connect(MQTT_3_1_1).send(createLargePublish());
    fixture.connect(MQTT_3_1_1).publish("a/small", 0, 0);
    assertThat(fixture.publisher.getTopics()).containsExactly("a/small");

    fixture.publisher.restoreCapacity();
    assertThat(fixture.publisher.getTopics()).containsExactly("a/small", "a");
  }

  /** Returns a QoS 0 PUBLISH to topic "a" with a remaining length of 30,720. */
  private static ByteBuffer createLargePublish() {
    return ByteBuffer.allocate(4 + 30_720).put(0, HexFormat.of().parseHex("3080f001000161"));
  }

  private final class Upload {
    private final ByteBuffer packet = createLargePublish();
    private TestClient client = fixture.connect(MQTT_3_1_1);

    void sendChunk() {
      int length = Math.min(4000, packet.remaining());
      client.socket.write(packet.slice(packet.position(), length));
      packet.position(packet.position() + length);
    }

    void restartIfClosed() {
      if (client.socket.pollInputState() == InputState.CLOSED) {
        client = fixture.connect(MQTT_3_1_1);
        packet.rewind();
      }
    }
  }
}
