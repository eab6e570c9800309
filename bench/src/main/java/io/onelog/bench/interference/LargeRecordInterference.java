package io.onelog.bench.interference;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.onelog.bench.workload.RunPlan;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Produces one zstd command of 15 MB for 200 subscribers on one gateway. */
final class LargeRecordInterference implements Interference {
  private static final int PAYLOAD_BYTES = 15_000_000;
  private static final int SUBSCRIBER_COUNT = 200;

  private final List<BlockingMqttClient> subscribers = new ArrayList<>();
  private final AtomicInteger deliveryCount = new AtomicInteger();

  @Override
  public void prepare(InterferenceContext context) throws IOException {
    for (int index = 1; index <= context.scaleSize(SUBSCRIBER_COUNT); index++) {
      BlockingMqttClient client = context.openMqttClient(0);
      subscribers.add(client);
      context.recordMqttOutcome("connects", client.connect(context.createId(index), 0));
      context.recordMqttOutcome(
          "subscriptions", client.subscribe("devices/" + context.createId(0) + "/commands"));
    }
  }

  @Override
  public void run(InterferenceContext context) throws IOException {
    byte[] key = context.createId(0).getBytes(UTF_8);
    MemoryRecords records =
        MemoryRecords.withRecords(
            Compression.zstd().build(),
            new SimpleRecord(System.currentTimeMillis(), key, new byte[PAYLOAD_BYTES]));
    var partition = new TopicPartition(RunPlan.COMMANDS_TOPIC, 0);
    try (var producer = BlockingKafkaClient.connectToLeader(context, partition)) {
      if (context.recordKafkaOutcome("batches", producer.produceRecords(partition, records))) {
        context.runClients(
            subscribers.size(), index -> receiveCommand(context, subscribers.get(index)));
      }
    }
    for (BlockingMqttClient subscriber : subscribers) {
      subscriber.close();
    }
  }

  /** Deliveries are paced, so a read may time out as long as other subscribers are served. */
  private MqttPublishMessage awaitCommand(BlockingMqttClient subscriber) throws IOException {
    while (true) {
      int previousCount = deliveryCount.get();
      try {
        return (MqttPublishMessage) subscriber.receivePacket();
      } catch (SocketTimeoutException e) {
        if (deliveryCount.get() == previousCount) {
          throw e;
        }
      }
    }
  }

  private void receiveCommand(InterferenceContext context, BlockingMqttClient subscriber)
      throws IOException {
    MqttPublishMessage command = awaitCommand(subscriber);
    deliveryCount.incrementAndGet();
    int payloadBytes = command.payload().readableBytes();
    command.release();
    if (payloadBytes == PAYLOAD_BYTES) {
      context.recordServed("deliveries", 1);
    } else {
      context.recordFailed("delivery with payloadBytes=" + payloadBytes);
    }
  }
}
