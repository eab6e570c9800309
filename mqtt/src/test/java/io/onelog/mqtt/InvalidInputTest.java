package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.onelog.mqtt.codec.ProtocolVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvalidInputTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          reserved type,              00 00,                                  81
          PUBREL without flags,       60 02 0001,                             81
          SUBSCRIBE without flags,    80 07 0001 00 0001 61 00,               81
          UNSUBSCRIBE without flags,  a0 06 0001 00 0001 61,                  81
          DISCONNECT with flags,      e1 00,                                  81
          AUTH with flags,            f1 00,                                  81
          surrogate in filter,        82 09 0001 00 0003 eda080 00,           81
          U+0000 in UNSUBSCRIBE,      a2 06 0001 00 0001 00,                  81
          U+0000 in user property,    30 0a 0001 61 06 26 0000 0001 00,       81
          U+0000 in content type,     30 08 0001 61 04 03 0001 00,            81
          empty filter,               82 06 0001 00 0000 00,                  8F
          subscription at QoS 3,      82 07 0001 00 0001 61 03,               82
          five length bytes,          30 ff ff ff ff,                         81
          claimed length of 256 MiB,  30 ff ff ff 7f,                         95
          one byte over the limit,    30 ce 0f,                               95
          QoS 3,                      36 06 0001 61 0001 00,                  81
          DUP at QoS 0,               38 04 0001 61 00,                       81
          topic longer than packet,   30 03 ffff 61,                          81
          overlong UTF-8,             30 05 0002 c080 00,                     81
          U+0000 in topic,            30 04 0001 00 00,                       81
          wildcard in topic,          30 04 0001 23 00,                       90
          too many levels,            30 08 0005 2f2f2f2f2f 00,               90
          empty topic,                30 03 0000 00,                          82
          packet id 0,                32 06 0001 61 0000 00,                  82
          unknown property,           30 06 0001 61 02 7f00,                  81
          property of another packet, 30 07 0001 61 03 210001,                81
          repeated property,          30 08 0001 61 04 0100 0100,             82
          payload format 2,           30 06 0001 61 02 0102,                  82
          property beyond section,    30 06 0001 61 01 0100,                  81
          padded property length,     30 05 0001 61 8000,                     81
          subscription id in PUBLISH, 30 06 0001 61 02 0b01,                  82
          wildcard in response topic, 30 08 0001 61 04 08 0001 2b,            82
          topic alias 0,              30 07 0001 61 03 230000,                94
          topic alias above maximum,  30 07 0001 61 03 230003,                94
          topic alias not set,        30 06 0000 03 230001,                   82
          SUBSCRIBE without filter,   82 03 0001 00,                          82
          misplaced wildcard,         82 08 0001 00 0002 6123 00,             8F
          reserved option bits,       82 07 0001 00 0001 61 40,               81
          retain handling 3,          82 07 0001 00 0001 61 30,               82
          subscription id 0,          82 09 0001 02 0b00 0001 61 00,          82
          shared and no-local,        82 10 0001 00 000a 2473686172652f672f61 04, 82
          shared without a filter,    82 0e 0001 00 0008 2473686172652f67 00, 8F
          shared without a name,      82 0f 0001 00 0009 2473686172652f2f61 00, 8F
          wildcard in share name,     82 10 0001 00 000a 2473686172652f2b2f61 00, 8F
          UNSUBSCRIBE without filter, a2 03 0001 00,                          82
          PINGREQ with body,          c0 01 00,                               81
          packet of a server,         d0 00,                                  82
          AUTH,                       f0 00,                                  82
          second CONNECT,             10 0d 0004 4d515454 05 02 0000 00 0000, 82
          expiry raised from 0,       e0 07 00 05 11 00000001,                82
          """)
  void shouldDisconnectOnlyTheOffendingClient(String description, String packet, String reason) {
    TestClient bystander = fixture.connect(MQTT_5);
    TestClient offender = fixture.connect(MQTT_5);

    offender.sendHex(packet);
    bystander.send(MqttMessage.PINGREQ);

    assertThat(offender.takeEvents()).containsExactly("DISCONNECT 0x" + reason, "closed");
    assertThat(bystander.takeEvents()).containsExactly("PINGRESP");
    assertThat(fixture.getCount("packets.invalid")).isOne();
    assertThat(fixture.publisher.writes).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          PUBACK with reason,         40 03 0001 00
          DISCONNECT with reason,     e0 01 00
          MQTT 5 subscription option, 82 06 0001 0001 61 04
          empty topic,                30 02 0000
          """)
  void shouldCloseVersion3ConnectionWithoutPacket(String description, String packet) {
    TestClient client = fixture.connect(MQTT_3_1_1);

    client.sendHex(packet);

    assertThat(client.takeEvents()).containsExactly("closed");
    assertThat(fixture.getCount("packets.invalid")).isOne();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          PINGREQ first,         MQTT_3_1_1, c0 00,
          oversized CONNECT,     MQTT_3_1_1, 10 80 08,
          other protocol name,   MQTT_3_1_1, 10 0c 0004 48545450 04 02 0000 0000,
          MQTT 3.1 without id,   MQTT_3_1,   10 0e 0006 4d5149736470 03 02 0000 0000, 02
          MQIsdp at level 4,     MQTT_3_1_1, 10 0e 0006 4d5149736470 04 02 0000 0000, 01
          MQTT at level 3,       MQTT_3_1_1, 10 0c 0004 4d515454 03 02 0000 0000, 01
          protocol level 6,      MQTT_3_1_1, 10 0c 0004 4d515454 06 02 0000 0000, 01
          reserved flag,         MQTT_3_1_1, 10 0c 0004 4d515454 04 03 0000 0000,
          password without user, MQTT_3_1_1, 10 0e 0004 4d515454 04 42 0000 0000 0000,
          persistent without id, MQTT_3_1_1, 10 0c 0004 4d515454 04 00 0000 0000, 02
          will QoS without will, MQTT_5, 10 0d 0004 4d515454 05 0a 0000 00 0000, 81
          will retain without will, MQTT_5, 10 0d 0004 4d515454 05 22 0000 00 0000, 81
          will at QoS 3,         MQTT_5, 10 13 0004 4d515454 05 1e 0000 00 0000 00 000161 0000, 81
          will flag without will, MQTT_5, 10 0d 0004 4d515454 05 06 0000 00 0000, 81
          user flag without user, MQTT_5, 10 0d 0004 4d515454 05 82 0000 00 0000, 81
          password flag alone,   MQTT_5, 10 0d 0004 4d515454 05 42 0000 00 0000, 81
          no client id,          MQTT_5, 10 0b 0004 4d515454 05 02 0000 00, 81
          invalid UTF-8 in id,   MQTT_5, 10 0e 0004 4d515454 05 02 0000 00 0001ff, 81
          invalid UTF-8 in user, MQTT_5, 10 10 0004 4d515454 05 82 0000 00 0000 0001ff, 81
          invalid UTF-8 in will, MQTT_5, 10 13 0004 4d515454 05 06 0000 00 0000 00 0001ff 0000, 81
          trailing byte,         MQTT_5, 10 0e 0004 4d515454 05 02 0000 00 0000 00, 81
          receive maximum 0,     MQTT_5, 10 10 0004 4d515454 05 02 0000 03 210000 0000, 82
          authentication method, MQTT_5, 10 11 0004 4d515454 05 02 0000 04 15000161 0000, 8C
          wildcard in will,      MQTT_5, 10 13 0004 4d515454 05 06 0000 00 0000 00 000123 0000, 90
          """)
  void shouldRefuseInvalidConnect(
      String description, ProtocolVersion version, String packet, String reason) {
    TestClient client = fixture.openSocket(version);

    client.sendHex(packet);

    assertThat(String.join(", ", client.takeEvents()))
        .isEqualTo(reason == null ? "closed" : "CONNACK 0x" + reason + ", closed");
    assertThat(fixture.getCount("packets.invalid")).isOne();
    assertThat(fixture.sessions).isEmpty();
  }
}
