package io.onelog.bench.interference;

/** A device retains messages of 4 KiB on ever new topics under its own key. */
final class RetainedDeviceInterference implements Interference {
  private static final int PAYLOAD_BYTES = 4 << 10;

  @Override
  public void run(InterferenceContext context) {
    context.runClients(
        context.scaleSize(1),
        index -> {
          String clientId = context.createId(index);
          try (BlockingMqttClient client = context.openMqttClient(index)) {
            context.recordMqttOutcome("connects", client.connect(clientId, 0));
            for (int count = 0; context.isRunning(); count++) {
              String topic = "devices/" + clientId + "/readings/" + count;
              var publish = BlockingMqttClient.buildPublish(topic, new byte[PAYLOAD_BYTES]);
              context.recordMqttOutcome(
                  "publishes", client.exchangePacket(publish.retained(true).build()));
            }
          }
        });
  }
}
