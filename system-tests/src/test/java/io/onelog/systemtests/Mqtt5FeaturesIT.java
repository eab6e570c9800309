package io.onelog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient.Mqtt5Publishes;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.message.disconnect.Mqtt5DisconnectReasonCode;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5PayloadFormatIndicator;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import io.onelog.core.HostPort;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.header.Headers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Features that only MQTT 5 has, through the HiveMQ client. */
class Mqtt5FeaturesIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final List<Mqtt5BlockingClient> clients = new ArrayList<>();
  private final Mqtt5BlockingClient subscriber = createClient(0);
  private final Mqtt5BlockingClient publisher = createClient(1);
  private final Mqtt5Publishes deliveries = subscriber.publishes(MqttGlobalPublishFilter.ALL);

  @AfterEach
  void disconnectClients() {
    deliveries.close();
    clients.stream()
        .filter(client -> client.getState().isConnected())
        .forEach(Mqtt5BlockingClient::disconnect);
  }

  @Test
  void shouldCarryPropertiesToSubscribersAndKafkaHeaders() throws Exception {
    Mqtt5Publish sent =
        createPublish("devices/d42/readings/meter/1", "7.4")
            .extend()
            .payloadFormatIndicator(Mqtt5PayloadFormatIndicator.UTF_8)
            .contentType("text/plain")
            .responseTopic("devices/d42/commands")
            .correlationData(new byte[] {0, 1, -1})
            .messageExpiryInterval(3600)
            .userProperties()
            .add("unit", "kWh")
            .add("mqtt.topic", "forged")
            .add("unit", "Wh")
            .applyUserProperties()
            .build();
    subscriber.connect();
    subscriber.subscribeWith().topicFilter("devices/d42/#").send();
    publisher.connect();

    publisher.publish(sent);

    Mqtt5Publish received = takeDelivery();
    assertThat(received.getMessageExpiryInterval().orElseThrow()).isBetween(3000L, 3600L);
    assertThat(received.extend().messageExpiryInterval(3600).build()).isEqualTo(sent);
    Headers headers = new KafkaClients(CLUSTER).readRecords("readings", "d42").getFirst().headers();
    assertThat(headers.headers("unit"))
        .extracting(header -> new String(header.value(), UTF_8))
        .containsExactly("kWh", "Wh");
    assertThat(headers.lastHeader("mqtt.response-topic").value())
        .asString(UTF_8)
        .isEqualTo("devices/d42/commands");
  }

  @Test
  void shouldPublishWillUnlessDisconnectIsNormal() throws Exception {
    subscriber.connect();
    subscriber.subscribeWith().topicFilter("status").send();
    publisher.connectWith().willPublish(createPublish("status", "discarded")).send();
    publisher.disconnect();
    publisher.connectWith().willPublish(createPublish("status", "offline")).send();

    publisher
        .disconnectWith()
        .reasonCode(Mqtt5DisconnectReasonCode.DISCONNECT_WITH_WILL_MESSAGE)
        .send();

    assertThat(takeDelivery().getPayloadAsBytes()).asString(UTF_8).isEqualTo("offline");
  }

  @Test
  void shouldWithholdOwnMessagesFromNoLocalSubscription() throws Exception {
    subscriber.connect();
    subscriber.subscribeWith().topicFilter("chat").noLocal(true).send();
    publisher.connect();

    subscriber.publish(createPublish("chat", "own"));
    publisher.publish(createPublish("chat", "other"));

    assertThat(takeDelivery().getPayloadAsBytes()).asString(UTF_8).isEqualTo("other");
  }

  @Test
  void shouldSkipMessageAboveMaximumPacketSizeWithinReceiveMaximum() throws Exception {
    subscriber
        .connectWith()
        .restrictions()
        .maximumPacketSize(200)
        .receiveMaximum(1)
        .applyRestrictions()
        .send();
    subscriber.subscribeWith().topicFilter("sizes").send();
    publisher.connect();

    for (String payload : List.of("x".repeat(200), "first", "y".repeat(200), "second")) {
      publisher.publish(createPublish("sizes", payload));
    }

    assertThat(takeDelivery().getPayloadAsBytes()).asString(UTF_8).isEqualTo("first");
    assertThat(takeDelivery().getPayloadAsBytes()).asString(UTF_8).isEqualTo("second");
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> CLUSTER.getNode(0).fetchMetric("onelog_mqtt_packets_discarded_total") >= 2);
  }

  @Test
  void shouldStopDeliveringAfterUnsubscribe() throws Exception {
    subscriber.connect();
    subscriber.subscribeWith().topicFilter("devices/d7/commands/old").send();
    subscriber.subscribeWith().topicFilter("devices/d7/commands/new").send();
    subscriber.unsubscribeWith().topicFilter("devices/d7/commands/old").send();
    publisher.connect();

    publisher.publish(createPublish("devices/d7/commands/old", "old"));
    publisher.publish(createPublish("devices/d7/commands/new", "new"));

    assertThat(takeDelivery().getPayloadAsBytes()).asString(UTF_8).isEqualTo("new");
  }

  @Test
  void shouldWithholdOwnRetainedMessageFromLaterNoLocalSubscription() throws Exception {
    subscriber.connect();
    subscriber.publish(createPublish("notice", "own").extend().retain(true).build());
    subscriber.subscribeWith().topicFilter("notice").noLocal(true).send();

    publisher.connect();
    publisher.publish(createPublish("notice", "other"));

    assertThat(takeDelivery().getPayloadAsBytes()).asString(UTF_8).isEqualTo("other");
  }

  /** The client has no id, so the server assigns one. */
  private Mqtt5BlockingClient createClient(int nodeId) {
    HostPort address = CLUSTER.getNode(nodeId).getMqttAddress();
    clients.add(
        Mqtt5Client.builder()
            .serverHost(address.host())
            .serverPort(address.port())
            .buildBlocking());
    return clients.getLast();
  }

  private static Mqtt5Publish createPublish(String topic, String payload) {
    return Mqtt5Publish.builder()
        .topic(topic)
        .qos(MqttQos.EXACTLY_ONCE)
        .payload(payload.getBytes(UTF_8))
        .build();
  }

  private Mqtt5Publish takeDelivery() throws InterruptedException {
    return deliveries.receive(LocalCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).orElseThrow();
  }
}
