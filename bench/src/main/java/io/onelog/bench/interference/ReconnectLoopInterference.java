package io.onelog.bench.interference;

/** Resumes a persistent session and drops the connection, without a pause. */
final class ReconnectLoopInterference implements Interference {
  private static final int SESSION_EXPIRY_SECONDS = 60;

  @Override
  public void run(InterferenceContext context) {
    context.runClients(
        context.scaleSize(1),
        index -> {
          for (int count = index; context.isRunning(); count++) {
            try (BlockingMqttClient client = context.openMqttClient(count)) {
              context.recordMqttOutcome(
                  "connects", client.connect(context.createId(index), SESSION_EXPIRY_SECONDS));
              client.resetConnection();
            }
          }
        });
  }
}
