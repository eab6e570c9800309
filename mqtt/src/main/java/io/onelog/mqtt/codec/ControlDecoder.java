package io.onelog.mqtt.codec;

import static io.onelog.mqtt.codec.Property.REASON_STRING;
import static io.onelog.mqtt.codec.Property.SESSION_EXPIRY_INTERVAL;
import static io.onelog.mqtt.codec.Property.SUBSCRIPTION_IDENTIFIER;
import static io.onelog.mqtt.codec.Property.USER_PROPERTY;
import static io.onelog.mqtt.codec.ProtocolViolationException.createMalformed;
import static io.onelog.mqtt.codec.ProtocolViolationException.createProtocolError;

import io.onelog.session.SessionHandle;
import io.onelog.session.SharedFilter;
import io.onelog.session.Subscription;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes a client's packets other than CONNECT and PUBLISH. Each method reads the {@code
 * packetBytes} bytes at the position of {@code packet}. The subscription options byte is:
 *
 * <pre>
 * | 7-6: zero | 5-4: retain handling | 3: retain as published | 2: no local | 1-0: QoS |
 * </pre>
 */
public final class ControlDecoder {
  /** A decoded filter takes some 30 times the bytes of the shortest encoded one. */
  private static final int MAX_FILTERS_PER_PACKET = 2048;

  private static final int QOS_MASK = 0x03;
  private static final int NO_LOCAL_FLAG = 0x04;
  private static final int RETAIN_AS_PUBLISHED_FLAG = 0x08;
  private static final int RETAIN_HANDLING_SHIFT = 4;
  private static final int MQTT_5_OPTIONS_MASK = 0x3F;

  private static final long ACKNOWLEDGMENT_PROPERTIES =
      Property.toMask(REASON_STRING, USER_PROPERTY);
  private static final long SUBSCRIBE_PROPERTIES =
      Property.toMask(SUBSCRIPTION_IDENTIFIER, USER_PROPERTY);
  private static final long DISCONNECT_PROPERTIES =
      Property.toMask(
          SESSION_EXPIRY_INTERVAL, REASON_STRING, USER_PROPERTY, Property.SERVER_REFERENCE);

  private final FieldReader fields = new FieldReader();
  private final PropertyReader properties = new PropertyReader(fields);
  private final TopicSyntax topicSyntax;
  private int reasonValue;

  public ControlDecoder(TopicSyntax topicSyntax) {
    this.topicSyntax = topicSyntax;
  }

  /** Decodes PUBACK, PUBREC, PUBREL or PUBCOMP without allocation, and returns its packet id. */
  public int decodeAcknowledgment(ProtocolVersion version, ByteBuffer packet, int packetBytes) {
    fields.wrap(packet, packetBytes);
    int packetId = fields.readPacketId();
    readOptionalReason(version, ACKNOWLEDGMENT_PROPERTIES);
    return packetId;
  }

  /** Returns the reason code of the last acknowledgment. */
  public int getAcknowledgmentCode() {
    return reasonValue;
  }

  /** Returns whether the last acknowledgment reported success. */
  public boolean isAcknowledgmentPositive() {
    return reasonValue < ReasonCode.FIRST_FAILURE_VALUE;
  }

  public void decodePingRequest(ByteBuffer packet, int packetBytes) {
    fields.wrap(packet, packetBytes);
    fields.requireEnd();
  }

  public DisconnectPacket decodeDisconnect(
      ProtocolVersion version, ByteBuffer packet, int packetBytes) {
    fields.wrap(packet, packetBytes);
    readOptionalReason(version, DISCONNECT_PROPERTIES);
    return new DisconnectPacket(
        reasonValue != ReasonCode.SUCCESS.getValue(),
        properties.getNumber(SESSION_EXPIRY_INTERVAL, SessionHandle.KEEP_EXPIRY));
  }

  public SubscribePacket decodeSubscribe(
      ProtocolVersion version, ByteBuffer packet, int packetBytes) {
    fields.wrap(packet, packetBytes);
    int packetId = fields.readPacketId();
    properties.read(version, SUBSCRIBE_PROPERTIES);
    int identifier = (int) properties.getNumber(SUBSCRIPTION_IDENTIFIER, 0);
    requireFilter();
    List<Subscription> subscriptions = new ArrayList<>();
    while (fields.hasRemaining()) {
      checkFilterCount(subscriptions.size());
      subscriptions.add(readSubscription(version, identifier));
    }
    return new SubscribePacket(packetId, subscriptions);
  }

  public UnsubscribePacket decodeUnsubscribe(
      ProtocolVersion version, ByteBuffer packet, int packetBytes) {
    fields.wrap(packet, packetBytes);
    int packetId = fields.readPacketId();
    properties.read(version, USER_PROPERTY.getMask());
    requireFilter();
    List<String> filters = new ArrayList<>();
    while (fields.hasRemaining()) {
      checkFilterCount(filters.size());
      filters.add(topicSyntax.readFilter(fields));
    }
    return new UnsubscribePacket(packetId, filters);
  }

  /** MQTT 5 may omit the properties, or both the reason code and the properties. */
  private void readOptionalReason(ProtocolVersion version, long allowedProperties) {
    boolean hasReason = version == ProtocolVersion.MQTT_5 && fields.hasRemaining();
    reasonValue = hasReason ? fields.readByte() : ReasonCode.SUCCESS.getValue();
    properties.clear();
    if (fields.hasRemaining()) {
      properties.read(version, allowedProperties);
    }
    fields.requireEnd();
  }

  private static void checkFilterCount(int decodedCount) {
    if (decodedCount == MAX_FILTERS_PER_PACKET) {
      throw new ProtocolViolationException(
          ReasonCode.QUOTA_EXCEEDED, "packet exceeds maxFilterCount=" + MAX_FILTERS_PER_PACKET);
    }
  }

  private void requireFilter() {
    if (!fields.hasRemaining()) {
      throw createProtocolError("packet has no topic filter");
    }
  }

  private Subscription readSubscription(ProtocolVersion version, int identifier) {
    String filter = topicSyntax.readFilter(fields);
    int options = fields.readByte();
    if (version == ProtocolVersion.MQTT_3_1) {
      options &= QOS_MASK;
    }
    int allowedMask = version == ProtocolVersion.MQTT_5 ? MQTT_5_OPTIONS_MASK : QOS_MASK;
    if ((options & ~allowedMask) != 0) {
      throw createMalformed("subscription options=" + options + " have reserved bits set");
    }
    int qos = options & QOS_MASK;
    int retainHandling = options >>> RETAIN_HANDLING_SHIFT;
    if (qos == 3 || retainHandling == 3) {
      throw createProtocolError("qos=" + qos + " or retainHandling=" + retainHandling + " is 3");
    }
    if ((options & NO_LOCAL_FLAG) != 0 && SharedFilter.isShared(filter)) {
      throw createProtocolError("a shared subscription has the no-local option");
    }
    return new Subscription(
        filter,
        qos,
        (options & NO_LOCAL_FLAG) != 0,
        (options & RETAIN_AS_PUBLISHED_FLAG) != 0,
        retainHandling,
        identifier);
  }
}
