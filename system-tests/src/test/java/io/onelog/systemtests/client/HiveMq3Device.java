package io.onelog.systemtests.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.lifecycle.MqttDisconnectSource;
import com.hivemq.client.mqtt.mqtt3.Mqtt3BlockingClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3Client;
import io.onelog.core.HostPort;

/** A HiveMQ client is bound to one address, so each connection starts without client-side state. */
final class HiveMq3Device extends Device {
  private Mqtt3BlockingClient client;

  HiveMq3Device(String id) {
    super(id);
  }

  @Override
  boolean connect(HostPort address) {
    client =
        Mqtt3Client.builder()
            .identifier(getId())
            .serverHost(address.host())
            .serverPort(address.port())
            .addDisconnectedListener(
                context -> {
                  if (context.getSource() != MqttDisconnectSource.USER) {
                    recordConnectionLoss();
                  }
                })
            .buildBlocking();
    client
        .toAsync()
        .publishes(
            MqttGlobalPublishFilter.ALL,
            publish ->
                recordMessage(
                    publish.getTopic().toString(),
                    publish.getQos().getCode(),
                    publish.getPayloadAsBytes()));
    return client.connectWith().cleanSession(false).send().isSessionPresent();
  }

  @Override
  public void subscribe(String filter, int qos) {
    client.subscribeWith().topicFilter(filter).qos(MqttQos.fromCode(qos)).send();
  }

  @Override
  public void publish(String topic, int qos, String payload) {
    client
        .publishWith()
        .topic(topic)
        .qos(MqttQos.fromCode(qos))
        .payload(payload.getBytes(UTF_8))
        .send();
  }

  @Override
  public void disconnect() {
    client.disconnect();
  }

  @Override
  boolean isConnected() {
    return client != null && client.getState().isConnected();
  }
}
