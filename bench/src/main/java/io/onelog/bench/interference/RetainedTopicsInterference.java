package io.onelog.bench.interference;

import java.util.concurrent.atomic.AtomicInteger;

/** Publishes retained messages of 16 KiB, each on a new topic and with a new client id. */
final class RetainedTopicsInterference implements Interference {
  private static final int CLIENT_COUNT = 8;
  private static final int PAYLOAD_BYTES = 16 << 10;

  @Override
  public void run(InterferenceContext context) {
    AtomicInteger lastIndex = new AtomicInteger();
    byte[] payload = new byte[PAYLOAD_BYTES];
    context.runClients(
        context.scaleSize(CLIENT_COUNT),
        clientIndex -> {
          while (context.isRunning()) {
            String clientId = context.createId(lastIndex.incrementAndGet());
            try (BlockingMqttClient client = context.openMqttClient(clientIndex)) {
              if (context.recordMqttOutcome("connects", client.connect(clientId, 0))) {
                var publish = BlockingMqttClient.buildPublish("status/" + clientId, payload);
                context.recordMqttOutcome(
                    "publishes", client.exchangePacket(publish.retained(true).build()));
              }
              client.resetConnection();
            }
          }
        });
  }
}
