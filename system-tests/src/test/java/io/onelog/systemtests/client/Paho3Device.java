package io.onelog.systemtests.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.HostPort;
import org.eclipse.paho.client.mqttv3.IMqttDeliveryToken;
import org.eclipse.paho.client.mqttv3.MqttCallback;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.MqttMessage;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;

final class Paho3Device extends Device implements MqttCallback {
  /** Paho wakes a publisher before it frees the slot, so a window of 10 overflows under load. */
  private static final int MAX_IN_FLIGHT = 1000;

  private final MqttClient client;

  Paho3Device(String id) throws MqttException {
    super(id);
    // Each connect replaces the server URI.
    client = new MqttClient("tcp://127.0.0.1", id, new MemoryPersistence());
    client.setTimeToWait(TIMEOUT_MILLIS);
    client.setCallback(this);
  }

  @Override
  boolean connect(HostPort address) throws MqttException {
    MqttConnectOptions options = new MqttConnectOptions();
    options.setServerURIs(new String[] {"tcp://" + address});
    options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
    options.setCleanSession(false);
    options.setMaxInflight(MAX_IN_FLIGHT);
    return client.connectWithResult(options).getSessionPresent();
  }

  @Override
  public void subscribe(String filter, int qos) throws MqttException {
    client.subscribe(filter, qos);
  }

  @Override
  public void publish(String topic, int qos, String payload) throws MqttException {
    client.publish(topic, payload.getBytes(UTF_8), qos, false);
  }

  @Override
  public void disconnect() throws MqttException {
    client.disconnect();
  }

  @Override
  boolean isConnected() {
    return client.isConnected();
  }

  @Override
  public void connectionLost(Throwable cause) {
    recordConnectionLoss();
  }

  @Override
  public void messageArrived(String topic, MqttMessage message) {
    recordMessage(topic, message.getQos(), message.getPayload());
  }

  @Override
  public void deliveryComplete(IMqttDeliveryToken token) {}
}
