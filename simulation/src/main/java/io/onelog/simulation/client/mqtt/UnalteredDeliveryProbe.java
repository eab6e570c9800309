package io.onelog.simulation.client.mqtt;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A persistent session that publishes to itself, and drops several connections before it
 * acknowledges a delivery. Each topic must be delivered as it was published, or be refused.
 */
public final class UnalteredDeliveryProbe implements Client {
  private static final String PREFIX = "unaltered/";

  /** A message's payload is the index of its topic. */
  private static final List<String> TOPICS =
      Stream.of("%0A", "\uD83D\uDD0C", "\uFEFF", "\u00E9", "\n", "\u007F")
          .map(level -> PREFIX + level)
          .toList();

  private static final int FIRST_INVALID_INDEX = 4;
  private static final int DELIVERIES_PER_ACKNOWLEDGMENT = 4;
  private static final int PACKET_ID = 1;
  private static final int QOS_1_FLAG = 0b10;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

  private final ClientContext context;
  private final boolean isVersion5;
  private @Nullable DeviceConnection connection;
  private boolean isBusy;
  private int topicIndex;
  private int unacknowledgedCount;

  public UnalteredDeliveryProbe(ClientContext context) {
    this.context = context;
    isVersion5 = context.getRandom().nextBoolean();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (connection != null) {
      closeConnection();
    } else if (!isBusy) {
      isBusy = true;
      DeviceConnection.connect(
          context,
          this::onPacket,
          _ -> closeConnection(),
          RESPONSE_TIMEOUT,
          this::sendConnect,
          this::closeConnection);
    }
  }

  @Override
  public void injectFault() {
    generateLoad();
  }

  /** An interrupted publish is not repeated, so nothing is ever pending. */
  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  private void sendConnect(DeviceConnection opened) {
    connection = opened;
    WireWriter body =
        isVersion5
            ? Packets.startConnect(context.name(), 0, 3_600)
            : Packets.writeString(
                Packets.writeString(new WireWriter(), "MQTT")
                    .writeByte(4)
                    .writeByte(0)
                    .writeShort(10),
                context.name());
    opened.sendPacket(Packets.encodePacket(Packets.CONNECT, 0, body));
    opened.sendPacket(Packets.encodeSubscribe(isVersion5, PREFIX + "#", 1, PACKET_ID));
  }

  private void onPacket(DeviceConnection source, int type, int unusedFlags, ByteBuffer body) {
    if (type == Packets.SUBACK && unacknowledgedCount == 0) {
      topicIndex = context.getRandom().nextInt(TOPICS.size());
      WireWriter publish =
          Packets.writeString(new WireWriter(), TOPICS.get(topicIndex)).writeShort(PACKET_ID);
      if (isVersion5) {
        publish.writeByte(0);
      }
      source.sendPacket(
          Packets.encodePacket(Packets.PUBLISH, QOS_1_FLAG, publish.writeByte(topicIndex)));
    } else if (type == Packets.PUBACK && topicIndex >= FIRST_INVALID_INDEX) {
      context.reportInvalidResponse(
          "a topic with a control character got PUBACK: topicIndex=" + topicIndex);
    } else if (type == Packets.PUBLISH) {
      checkDelivery(source, body);
    }
  }

  private void checkDelivery(DeviceConnection source, ByteBuffer body) {
    String topic = Packets.readString(body);
    int packetId = Packets.readUnsignedShort(body);
    int index = body.get(body.limit() - 1);
    context.coverage().increment("mqtt.topics_compared");
    if (!topic.equals(TOPICS.get(index))) {
      context.reportInvalidResponse("topicIndex=" + index + " was delivered as " + topic);
    }
    if (++unacknowledgedCount < DELIVERIES_PER_ACKNOWLEDGMENT) {
      closeConnection();
    } else {
      unacknowledgedCount = 0;
      source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBACK, packetId));
    }
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isBusy = false;
  }
}
