package io.onelog.systemtests.client;

import static io.onelog.systemtests.client.MockBroker.DUP_FLAG;
import static io.onelog.systemtests.client.MockBroker.PUBLISH_QOS_2;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.HostPort;
import io.onelog.core.codec.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.paho.mqttv5.common.packet.MqttWireMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How stock clients answer valid packets. A mock broker shows that the outcome is their own. */
class StockClientDeliveryIT {
  private static final String MQTT_JS = "node src/test/clients/mqtt/receive.js %s %d ";
  private static final String PAHO_PYTHON =
      "/usr/bin/python3 src/test/clients/mqtt/receive.py %s %d ";
  private static final String MOSQUITTO =
      "mosquitto_sub -h %s -p %d -t t -q 2 -c -i receiver -C 1 -V ";
  private static final int CONTENT_TYPE_PROPERTY = 0x03;
  private static final int CORRELATION_DATA_PROPERTY = 0x09;
  private static final int USER_PROPERTY = 0x26;

  /**
   * It exceeds the in-flight limit of libmosquitto and Paho, so a leak in their count would show.
   */
  private static final int LONE_PUBREL_COUNT = 50;

  @ParameterizedTest
  @EnumSource
  void shouldCompleteLonePubRelWithJavaClient(MqttLibrary library) throws Exception {
    Device device = library.createDevice();
    try (MockBroker broker = new MockBroker()) {
      broker.connectDevice(device, true);

      resumeExchangesInDoubt(broker);

      assertThat(device.takePayloads(1)).containsExactly("51");
    }
    device.awaitConnectionLoss();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MQTT_JS + 4,
        MQTT_JS + 5,
        PAHO_PYTHON + 4,
        PAHO_PYTHON + 5,
        MOSQUITTO + 311,
        MOSQUITTO + 5
      })
  void shouldCompleteLonePubRelWithProgram(String commandFormat) throws Exception {
    try (MockBroker broker = new MockBroker();
        Program client = startClient(commandFormat, broker)) {
      broker.acceptConnect(true);

      resumeExchangesInDoubt(broker);
      broker.closeConnection();

      assertThat(client.awaitExit().output()).isEqualTo("51\n");
    }
  }

  /** MQTT-4.4.0-1 requires the resend, and MQTT-4.3.3-10 forbids the second delivery. */
  @ParameterizedTest
  @EnumSource(names = {"PAHO_3", "PAHO_5"})
  void shouldDeliverResendTwiceOnlyWithPahoOverMqtt5(MqttLibrary library) throws Exception {
    Device device = library.createDevice();
    try (MockBroker broker = new MockBroker()) {
      broker.connectDevice(device, false);
      broker.startExchange(PUBLISH_QOS_2, 1);
      // Paho's MQTT 3.1.1 client delivers at PUBREL.
      List<String> payloads =
          new ArrayList<>(device.takePayloads(library == MqttLibrary.PAHO_3 ? 0 : 1));
      broker.closeConnection();
      device.awaitConnectionLoss();

      broker.connectDevice(device, true);
      broker.startExchange(PUBLISH_QOS_2 | DUP_FLAG, 1);
      broker.finishExchange(1);
      broker.startExchange(PUBLISH_QOS_2, 2);
      broker.finishExchange(2);

      List<String> expected =
          library == MqttLibrary.PAHO_5 ? List.of("1", "1", "2") : List.of("1", "2");
      payloads.addAll(device.takePayloads(expected.size() - payloads.size()));
      assertThat(payloads).isEqualTo(expected);
    }
    device.awaitConnectionLoss();
  }

  /** MQTT-1.5.4-3 forbids a receiver to skip or strip U+FEFF. */
  @Test
  void shouldStopPahoPythonAtByteOrderMark() throws Exception {
    try (MockBroker broker = new MockBroker();
        Program client = startClient(PAHO_PYTHON + 5, broker)) {
      broker.acceptConnect(true);
      byte[] contentType = Character.toString(0xFEFF).getBytes(UTF_8);

      broker.sendPublish(PUBLISH_QOS_2, "t", 1, encodeProperty(CONTENT_TYPE_PROPERTY, contentType));

      assertThat(client.awaitExit().errors()).contains("MalformedPacket", "U+FEFF");
    }
  }

  /** The Maximum Packet Size in CONNACK binds only the client (MQTT-3.2.2-15). */
  @Test
  void shouldStopPahoJavaAtPacketAboveLimitOfServer() throws Exception {
    Device device = MqttLibrary.PAHO_5.createDevice();
    try (MockBroker broker = new MockBroker()) {
      broker.connectDevice(device, false);
      byte[] text = "x".repeat(1000).getBytes(UTF_8);
      WireWriter properties = new WireWriter();
      while (properties.getSize() <= MockBroker.MAX_PACKET_BYTES) {
        properties.writeRaw(encodeProperty(USER_PROPERTY, text).toByteArray()).writeShort(0);
      }

      broker.sendPublish(PUBLISH_QOS_2, "t", 1, properties);

      device.awaitConnectionLoss();
      assertThat(device.drainPayloads()).isEmpty();
    }
  }

  @Test
  void shouldStopPahoJavaAtCorrelationDataAbove32767Bytes() throws Exception {
    assertThat(decodeCorrelationData(Short.MAX_VALUE)).hasSize(Short.MAX_VALUE);
    assertThatThrownBy(() -> decodeCorrelationData(Short.MAX_VALUE + 1))
        .isInstanceOf(NegativeArraySizeException.class);
  }

  /** Sends what a session gets after a crash: PUBREL for expired entries, and DUP on the others. */
  private static void resumeExchangesInDoubt(MockBroker broker) throws IOException {
    for (int packetId = 1; packetId <= LONE_PUBREL_COUNT; packetId++) {
      broker.finishExchange(packetId);
    }
    broker.startExchange(PUBLISH_QOS_2 | DUP_FLAG, LONE_PUBREL_COUNT + 1);
    broker.finishExchange(LONE_PUBREL_COUNT + 1);
  }

  private static Program startClient(String commandFormat, MockBroker broker) throws IOException {
    HostPort address = broker.getAddress();
    return new Program(commandFormat.formatted(address.host(), address.port()));
  }

  private static byte[] decodeCorrelationData(int sizeBytes) throws Exception {
    WireWriter body =
        new WireWriter()
            .writeShort(1)
            .writeByte('t')
            .writeShort(1)
            .writeBytes(encodeProperty(CORRELATION_DATA_PROPERTY, new byte[sizeBytes]).getView());
    byte[] packet =
        new WireWriter().writeByte(PUBLISH_QOS_2).writeBytes(body.getView()).toByteArray();
    return MqttWireMessage.createWireMessage(packet).getProperties().getCorrelationData();
  }

  private static WireWriter encodeProperty(int identifier, byte[] value) {
    return new WireWriter().writeByte(identifier).writeShort(value.length).writeRaw(value);
  }
}
