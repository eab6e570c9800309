package io.onelog.peers;

import com.hivemq.extension.sdk.api.async.Async;
import com.hivemq.extension.sdk.api.async.SimpleAsyncOutput;
import com.hivemq.extension.sdk.api.client.ClientContext;
import com.hivemq.extension.sdk.api.interceptor.publish.parameter.PublishInboundInput;
import com.hivemq.extension.sdk.api.interceptor.publish.parameter.PublishInboundOutput;
import com.hivemq.extension.sdk.api.packets.general.Qos;
import com.hivemq.extension.sdk.api.packets.publish.PublishPacket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes the readings of one connection to Kafka, and holds each PUBACK or PUBREC until Kafka has
 * acknowledged the reading.
 *
 * <p>HiveMQ runs one interceptor call per client at a time, suspended calls included. Suspending
 * the inbound PUBLISH therefore limits a device to one reading per Kafka round trip. The pipelined
 * mode suspends the outbound acknowledgment instead, at the cost of a second interceptor call.
 */
final class ReadingForwarder {
  /** Exceeds the producer's delivery timeout, whose expiry halts the process. */
  private static final Duration SUSPENSION_TIMEOUT = Duration.ofMinutes(10);

  private final Producer<String, ByteBuffer> producer;
  private final String deviceId;
  private final Map<Integer, CompletableFuture<Void>> writesByPacketId = new ConcurrentHashMap<>();

  ReadingForwarder(Producer<String, ByteBuffer> producer, String deviceId) {
    this.producer = producer;
    this.deviceId = deviceId;
  }

  void addInterceptors(ClientContext context, boolean pipelined) {
    if (!pipelined) {
      context.addPublishInboundInterceptor(this::forwardAndSuspend);
      return;
    }
    context.addPublishInboundInterceptor(this::forwardAndContinue);
    context.addPubackOutboundInterceptor(
        (input, output) -> holdReply(input.getPubackPacket().getPacketIdentifier(), output));
    context.addPubrecOutboundInterceptor(
        (input, output) -> holdReply(input.getPubrecPacket().getPacketIdentifier(), output));
  }

  private void forwardAndSuspend(PublishInboundInput input, PublishInboundOutput output) {
    output.preventPublishDelivery();
    sendReading(input.getPublishPacket(), output.async(SUSPENSION_TIMEOUT)::resume);
  }

  private void forwardAndContinue(PublishInboundInput input, PublishInboundOutput output) {
    output.preventPublishDelivery();
    PublishPacket packet = input.getPublishPacket();
    CompletableFuture<Void> write = new CompletableFuture<>();
    if (packet.getQos() != Qos.AT_MOST_ONCE) {
      writesByPacketId.put(packet.getPacketId(), write);
    }
    sendReading(packet, () -> write.complete(null));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A write never completes exceptionally.
  private void holdReply(int packetId, SimpleAsyncOutput<?> output) {
    CompletableFuture<Void> write = writesByPacketId.remove(packetId);
    if (write != null && !write.isDone()) {
      Async<?> suspension = output.async(SUSPENSION_TIMEOUT);
      write.thenRun(suspension::resume);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private void sendReading(PublishPacket packet, Runnable onAcknowledged) {
    producer.send(
        new ProducerRecord<>(TopicSetup.READINGS_TOPIC, deviceId, packet.getPayload().orElse(null)),
        (_, failure) -> {
          if (failure == null) {
            onAcknowledged.run();
          } else {
            HiveMqBridge.haltProcess(failure);
          }
        });
  }
}
