package io.onelog.bench.interference;

import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Publishes 1,000 tariffs to 100,000 sessions, of which all but 200 are offline. Then it resumes
 * the others until the run ends, and checks that each gets every tariff in order.
 */
final class BroadcastInterference implements Interference {
  private static final int SESSION_COUNT = 100_000;
  private static final int MESSAGE_COUNT = 1_000;
  private static final int CLIENT_COUNT = 200;
  private static final int SESSION_EXPIRY_SECONDS = 3_600;
  private static final int ACKNOWLEDGMENTS_PER_WRITE = 50;

  /** Creates the offline sessions, each subscribed to {@code tariffs/#}. */
  static void createSessions(InterferenceContext context) {
    context.runClients(
        CLIENT_COUNT,
        clientIndex -> {
          for (int index = clientIndex;
              index < context.scaleSize(SESSION_COUNT);
              index += CLIENT_COUNT) {
            try (BlockingMqttClient client = context.openMqttClient(index)) {
              if (context.recordMqttOutcome(
                  "connects", client.connect(context.createId(index), SESSION_EXPIRY_SECONDS))) {
                context.recordMqttOutcome("subscribes", client.subscribe("tariffs/#"));
              }
            }
          }
        });
  }

  @Override
  public void prepare(InterferenceContext context) {
    createSessions(context);
  }

  @Override
  public void run(InterferenceContext context) {
    context.runClients(
        CLIENT_COUNT + 1,
        clientIndex -> {
          if (clientIndex == CLIENT_COUNT) {
            publishTariffs(context);
            return;
          }
          for (int index = clientIndex;
              index < context.scaleSize(SESSION_COUNT) && context.isRunning();
              index += CLIENT_COUNT) {
            resumeSession(context, index);
          }
        });
  }

  private static void publishTariffs(InterferenceContext context) throws IOException {
    try (BlockingMqttClient client = context.openMqttClient(0)) {
      context.recordMqttOutcome("connects", client.connect(context.createId(-1), 0));
      for (int number = 0; number < MESSAGE_COUNT; number++) {
        byte[] payload = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
        context.recordMqttOutcome(
            "publishes",
            client.exchangePacket(
                BlockingMqttClient.buildPublish("tariffs/current", payload).build()));
      }
    }
  }

  private static void resumeSession(InterferenceContext context, int index) throws IOException {
    try (BlockingMqttClient client = context.openMqttClient(index)) {
      if (context.recordMqttOutcome(
          "resumes", client.connect(context.createId(index), SESSION_EXPIRY_SECONDS))) {
        receiveTariffs(client);
        context.recordServed("deliveries", MESSAGE_COUNT);
      }
    }
  }

  private static void receiveTariffs(BlockingMqttClient client) throws IOException {
    ByteArrayOutputStream acknowledgments = new ByteArrayOutputStream();
    for (int number = 0; number < MESSAGE_COUNT; number++) {
      if (!(client.receivePacket() instanceof MqttPublishMessage publish)) {
        throw new IOException("received another packet instead of a tariff");
      }
      int receivedNumber = publish.payload().readInt();
      publish.release();
      if (receivedNumber != number) {
        throw new IOException("received tariff " + receivedNumber + ", expected " + number);
      }
      acknowledgments.write(
          client.encodePacket(
              MqttMessageBuilders.pubAck().packetId(publish.variableHeader().packetId()).build()));
      if ((number + 1) % ACKNOWLEDGMENTS_PER_WRITE == 0) {
        client.sendBytes(acknowledgments.toByteArray());
        acknowledgments.reset();
      }
    }
  }
}
