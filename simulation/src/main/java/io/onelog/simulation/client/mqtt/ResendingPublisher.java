package io.onelog.simulation.client.mqtt;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.ClientContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * A persistent MQTT 3.1.1 device that takes each step of a QoS 2 exchange on a new connection. Its
 * owner deletes the topic's stream between the steps.
 */
public final class ResendingPublisher {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);
  private static final int KEEP_ALIVE_SECONDS = 10;
  private static final int PACKET_ID = 1;
  private static final int QOS_2_FLAGS = 0b100;
  private static final int DUP_FLAG = 0b1000;

  private final ClientContext context;
  private final String topic;
  private int lastSentNumber = -1;

  public ResendingPublisher(ClientContext context, String topic) {
    this.context = context;
    this.topic = topic;
  }

  /** Sends or resends the message {@code messageNumber} until PUBREC arrives. */
  public void publishMessage(int messageNumber, Runnable onReceived) {
    exchangePacket(() -> encodePublish(messageNumber), Packets.PUBREC, onReceived);
  }

  /** Sends PUBREL until PUBCOMP arrives. */
  public void releaseMessage(Runnable onCompleted) {
    exchangePacket(
        () -> Packets.encodeAcknowledgment(Packets.PUBREL, PACKET_ID),
        Packets.PUBCOMP,
        onCompleted);
  }

  private ByteBuffer encodePublish(int messageNumber) {
    // Some clients resend without DUP.
    boolean hasDuplicateFlag = lastSentNumber == messageNumber && context.getRandom().nextBoolean();
    lastSentNumber = messageNumber;
    return Packets.encodePacket(
        Packets.PUBLISH,
        QOS_2_FLAGS | (hasDuplicateFlag ? DUP_FLAG : 0),
        Packets.writeString(new WireWriter(), topic).writeShort(PACKET_ID).writeInt(messageNumber));
  }

  private ByteBuffer encodeConnect() {
    WireWriter body =
        Packets.writeString(new WireWriter(), "MQTT")
            .writeByte(4)
            .writeByte(0)
            .writeShort(KEEP_ALIVE_SECONDS);
    return Packets.encodePacket(Packets.CONNECT, 0, Packets.writeString(body, context.name()));
  }

  private void exchangePacket(Supplier<ByteBuffer> packet, int responseType, Runnable onResponse) {
    Runnable retry =
        () ->
            context.scheduleWithin(
                MAX_RETRY_DELAY, () -> exchangePacket(packet, responseType, onResponse));
    List<DeviceConnection> opened = new ArrayList<>(1);
    DeviceConnection.connect(
        context,
        (connection, type, _, body) -> {
          if (type == Packets.CONNACK && body.get(1) == 0) {
            connection.sendPacket(packet.get());
          } else if (type == responseType) {
            connection.close();
            onResponse.run();
          }
        },
        _ -> {
          opened.forEach(DeviceConnection::close);
          retry.run();
        },
        RESPONSE_TIMEOUT,
        connection -> {
          opened.add(connection);
          connection.sendPacket(encodeConnect());
        },
        retry);
  }
}
