package io.onelog.bench.interference;

import java.util.concurrent.atomic.AtomicInteger;

/** Creates persistent sessions with a new client id and one subscription each. */
final class NewSessionsInterference implements Interference {
  private static final int SESSION_COUNT = 320_000;
  private static final int CLIENT_COUNT = 256;
  private static final int SESSION_EXPIRY_SECONDS = 86_400;

  @Override
  public void run(InterferenceContext context) {
    AtomicInteger lastIndex = new AtomicInteger();
    context.runClients(
        CLIENT_COUNT,
        clientIndex -> {
          for (int index = lastIndex.incrementAndGet();
              index <= context.scaleSize(SESSION_COUNT) && context.isRunning();
              index = lastIndex.incrementAndGet()) {
            String clientId = context.createId(index);
            try (BlockingMqttClient client = context.openMqttClient(clientIndex)) {
              if (context.recordMqttOutcome(
                  "connects", client.connect(clientId, SESSION_EXPIRY_SECONDS))) {
                context.recordMqttOutcome(
                    "subscriptions", client.subscribe("devices/" + clientId + "/commands/#"));
              }
              client.resetConnection();
            }
          }
        });
  }
}
