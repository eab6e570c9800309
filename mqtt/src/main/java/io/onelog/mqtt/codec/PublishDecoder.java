package io.onelog.mqtt.codec;

import static io.onelog.mqtt.codec.Property.TOPIC_ALIAS;
import static io.onelog.mqtt.codec.ProtocolViolationException.createMalformed;
import static io.onelog.mqtt.codec.ProtocolViolationException.createProtocolError;

import io.onelog.stream.mapping.Publication;
import java.nio.ByteBuffer;

/**
 * A flyweight over a PUBLISH packet. It allocates only for message properties.
 *
 * <pre>
 * first byte: | 7-4: type | 3: DUP | 2-1: QoS | 0: RETAIN |
 * body:       | topic | packet id (QoS 1 and 2) | properties (MQTT 5) | payload |
 * </pre>
 */
public final class PublishDecoder {
  /** The result of {@link #getTopicAlias} for a packet without an alias. */
  public static final int NO_TOPIC_ALIAS = -1;

  static final int RETAIN_FLAG = 0x01;
  static final int QOS_SHIFT = 1;
  static final int DUPLICATE_FLAG = 0x08;

  private static final long PROPERTIES =
      MessagePropertiesCodec.MASK | Property.toMask(TOPIC_ALIAS, Property.SUBSCRIPTION_IDENTIFIER);

  private final FieldReader fields = new FieldReader();
  private final PropertyReader properties = new PropertyReader(fields);
  private final Publication publication = new Publication();
  private final TopicSyntax topicSyntax;
  private int packetId;

  public PublishDecoder(TopicSyntax topicSyntax) {
    this.topicSyntax = topicSyntax;
  }

  /**
   * Decodes the PUBLISH at the position of {@code packet}. The result points into {@code packet}
   * and is reused by the next call. Its topic is empty only if the packet has a topic alias.
   */
  public Publication decode(ProtocolVersion version, ByteBuffer packet, int packetBytes) {
    fields.wrap(packet, packetBytes);
    int headerByte = fields.getHeaderByte();
    int qos = (headerByte >>> QOS_SHIFT) & 0x03;
    boolean isResent =
        (headerByte & DUPLICATE_FLAG) != 0 && (qos > 0 || version != ProtocolVersion.MQTT_3_1);
    if (qos == 3 || (qos == 0 && isResent)) {
      throw createMalformed("PUBLISH flags 0x" + Integer.toHexString(headerByte) + " are invalid");
    }
    int topicOffset = fields.skipString();
    int topicLength = fields.getIndex() - topicOffset;
    packetId = qos == 0 ? 0 : fields.readPacketId();
    properties.read(version, PROPERTIES);
    if (properties.contains(Property.SUBSCRIPTION_IDENTIFIER)) {
      throw createProtocolError("PUBLISH from a client has a subscription identifier");
    }
    if (topicLength > 0) {
      topicSyntax.checkName(packet, topicOffset, topicLength);
    } else if (!properties.contains(TOPIC_ALIAS)) {
      throw createProtocolError("PUBLISH has neither a topic name nor a topic alias");
    }
    return publication
        .setTopic(packet, topicOffset, topicLength)
        .setPayload(packet, fields.getIndex(), fields.getRemainingBytes())
        .setQos(qos)
        .setResent(isResent)
        .setRetain((headerByte & RETAIN_FLAG) != 0)
        .setProperties(MessagePropertiesCodec.decode(properties));
  }

  /** Returns the packet id of the last packet, or 0 at QoS 0. */
  public int getPacketId() {
    return packetId;
  }

  /** Returns the topic alias of the last packet, or {@link #NO_TOPIC_ALIAS}. */
  public int getTopicAlias() {
    return (int) properties.getNumber(TOPIC_ALIAS, NO_TOPIC_ALIAS);
  }
}
