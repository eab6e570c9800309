package io.onelog.systemtests.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.HostPort;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.eclipse.paho.mqttv5.client.IMqttToken;
import org.eclipse.paho.mqttv5.client.MqttCallback;
import org.eclipse.paho.mqttv5.client.MqttClient;
import org.eclipse.paho.mqttv5.client.MqttConnectionOptions;
import org.eclipse.paho.mqttv5.client.MqttDisconnectResponse;
import org.eclipse.paho.mqttv5.client.persist.MemoryPersistence;
import org.eclipse.paho.mqttv5.common.MqttException;
import org.eclipse.paho.mqttv5.common.MqttMessage;
import org.eclipse.paho.mqttv5.common.packet.MqttProperties;

final class Paho5Device extends Device implements MqttCallback {
  /** Paho logs each PUBCOMP at level INFO. The reference keeps the level from being collected. */
  private static final Logger PAHO_LOGGER = Logger.getLogger("org.eclipse.paho");

  static {
    PAHO_LOGGER.setLevel(Level.WARNING);
  }

  private final MqttClient client;

  Paho5Device(String id) throws MqttException {
    super(id);
    // Each connect replaces the server URI.
    client = new MqttClient("tcp://127.0.0.1", id, new MemoryPersistence());
    client.setTimeToWait(TIMEOUT_MILLIS);
    client.setCallback(this);
  }

  @Override
  boolean connect(HostPort address) throws MqttException {
    MqttConnectionOptions options = new MqttConnectionOptions();
    options.setServerURIs(new String[] {"tcp://" + address});
    options.setCleanStart(false);
    options.setSessionExpiryInterval(SESSION_EXPIRY_SECONDS);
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
  public void disconnected(MqttDisconnectResponse response) {
    recordConnectionLoss();
  }

  @Override
  public void messageArrived(String topic, MqttMessage message) {
    recordMessage(topic, message.getQos(), message.getPayload());
  }

  @Override
  public void mqttErrorOccurred(MqttException exception) {
    throw new AssertionError(exception);
  }

  @Override
  public void deliveryComplete(IMqttToken token) {}

  @Override
  public void connectComplete(boolean isReconnect, String serverUri) {}

  @Override
  public void authPacketArrived(int reasonCode, MqttProperties properties) {}
}
