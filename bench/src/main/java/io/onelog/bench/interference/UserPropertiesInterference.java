package io.onelog.bench.interference;

import io.netty.handler.codec.mqtt.MqttProperties;
import java.io.IOException;

/** Repeats a PUBLISH with 200,000 empty user properties, each on a new connection. */
final class UserPropertiesInterference implements Interference {
  private static final int PROPERTY_COUNT = 200_000;

  @Override
  public void run(InterferenceContext context) throws Exception {
    // The packet nearly has the maximum size, so the scale multiplies the clients.
    context.runClients(context.scaleSize(1), index -> publishRepeatedly(context, index));
  }

  private static void publishRepeatedly(InterferenceContext context, int index) throws IOException {
    String clientId = context.createId(index);
    byte[] packet = null;
    while (context.isRunning()) {
      try (BlockingMqttClient client = context.openMqttClient(index)) {
        if (context.recordMqttOutcome("connects", client.connect(clientId, 0))) {
          packet = packet == null ? encodePublish(client, clientId) : packet;
          client.sendBytes(packet);
          context.recordMqttOutcome("publishes", client.receiveReasonCode());
        }
      }
    }
  }

  private static byte[] encodePublish(BlockingMqttClient client, String clientId) {
    MqttProperties properties = new MqttProperties();
    var property = new MqttProperties.UserProperty("", "");
    for (int count = 0; count < PROPERTY_COUNT; count++) {
      properties.add(property);
    }
    return client.encodePacket(
        BlockingMqttClient.buildPublish("devices/" + clientId + "/readings", new byte[1])
            .properties(properties)
            .build());
  }
}
