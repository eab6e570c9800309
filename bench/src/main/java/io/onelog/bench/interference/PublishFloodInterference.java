package io.onelog.bench.interference;

import io.netty.handler.codec.mqtt.MqttQoS;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Publishes at QoS 0 as fast as the broker reads, on a topic that the workload does not read. */
record PublishFloodInterference(int payloadBytes) implements Interference {
  private static final int WRITE_BYTES = 64 << 10;

  /** Bounds the disk space of a run. */
  private static final long MAX_TOTAL_BYTES = 1L << 30;

  @Override
  public void run(InterferenceContext context) {
    context.runClients(context.scaleSize(1), index -> publishRepeatedly(context, index));
  }

  private void publishRepeatedly(InterferenceContext context, int index) throws IOException {
    String clientId = context.createId(index);
    try (BlockingMqttClient client = context.openMqttClient(index)) {
      context.recordMqttOutcome("connects", client.connect(clientId, 0));
      var publish = BlockingMqttClient.buildPublish("flood/" + clientId, new byte[payloadBytes]);
      byte[] packet = client.encodePacket(publish.qos(MqttQoS.AT_MOST_ONCE).build());
      var packets = new ByteArrayOutputStream();
      while (packets.size() < WRITE_BYTES) {
        packets.write(packet);
      }
      byte[] bytes = packets.toByteArray();
      long maxWriteCount = MAX_TOTAL_BYTES / context.scaleSize(bytes.length);
      for (int count = 0; count < maxWriteCount && context.isRunning(); count++) {
        client.sendBytes(bytes);
        context.recordServed("publishes", bytes.length / packet.length);
      }
      // This one is committed after all others, which are in the same shard.
      context.recordMqttOutcome(
          "publishes", client.exchangePacket(publish.qos(MqttQoS.AT_LEAST_ONCE).build()));
    }
  }
}
