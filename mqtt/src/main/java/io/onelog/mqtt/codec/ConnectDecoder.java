package io.onelog.mqtt.codec;

import static io.onelog.mqtt.codec.Property.AUTHENTICATION_DATA;
import static io.onelog.mqtt.codec.Property.AUTHENTICATION_METHOD;
import static io.onelog.mqtt.codec.Property.MAXIMUM_PACKET_SIZE;
import static io.onelog.mqtt.codec.Property.RECEIVE_MAXIMUM;
import static io.onelog.mqtt.codec.Property.SESSION_EXPIRY_INTERVAL;
import static io.onelog.mqtt.codec.Property.WILL_DELAY_INTERVAL;
import static io.onelog.mqtt.codec.ProtocolViolationException.createMalformed;

import io.onelog.session.ConnectOptions;
import io.onelog.session.Will;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.nio.ByteBuffer;

/**
 * Decodes CONNECT in two steps, because the reply to an invalid packet depends on its version. The
 * flags byte is:
 *
 * <pre>
 * | 7: user name | 6: password | 5: will retain | 4-3: will QoS | 2: will | 1: clean | 0: zero |
 * </pre>
 */
public final class ConnectDecoder {
  private static final int RESERVED_FLAG = 0x01;
  private static final int CLEAN_START_FLAG = 0x02;
  private static final int WILL_FLAG = 0x04;
  private static final int WILL_QOS_MASK = 0x18;
  private static final int WILL_RETAIN_FLAG = 0x20;
  private static final int PASSWORD_FLAG = 0x40;
  private static final int USER_NAME_FLAG = 0x80;
  private static final int DEFAULT_RECEIVE_MAXIMUM = 65_535;

  private static final long WILL_PROPERTIES =
      MessagePropertiesCodec.MASK | WILL_DELAY_INTERVAL.getMask();
  private static final long CONNECT_PROPERTIES =
      Property.toMask(
          SESSION_EXPIRY_INTERVAL,
          RECEIVE_MAXIMUM,
          MAXIMUM_PACKET_SIZE,
          AUTHENTICATION_METHOD,
          AUTHENTICATION_DATA,
          Property.TOPIC_ALIAS_MAXIMUM,
          Property.REQUEST_RESPONSE_INFORMATION,
          Property.REQUEST_PROBLEM_INFORMATION,
          Property.USER_PROPERTY);

  private final FieldReader fields = new FieldReader();
  private final PropertyReader properties = new PropertyReader(fields);
  private final TopicSyntax topicSyntax;

  public ConnectDecoder(TopicSyntax topicSyntax) {
    this.topicSyntax = topicSyntax;
  }

  /** Reads the protocol name and level of the CONNECT at the position of {@code packet}. */
  public ProtocolVersion decodeVersion(ByteBuffer packet, int packetBytes) {
    fields.wrap(packet, packetBytes);
    String name = fields.readString();
    int level = fields.readByte();
    if (name.equals("MQTT") && (level == 4 || level == 5)) {
      return level == 5 ? ProtocolVersion.MQTT_5 : ProtocolVersion.MQTT_3_1_1;
    }
    if (name.equals("MQIsdp") && level == 3) {
      return ProtocolVersion.MQTT_3_1;
    }
    if (name.equals("MQTT") || name.equals("MQIsdp")) {
      throw new ProtocolViolationException(
          ReasonCode.UNSUPPORTED_PROTOCOL_VERSION, "protocol " + name + " has no level " + level);
    }
    throw createMalformed("protocol name is not MQTT");
  }

  /** Reads the rest of the packet for which {@link #decodeVersion} has just returned. */
  public ConnectPacket decodeRemainder(ProtocolVersion version) {
    boolean isVersion31 = version == ProtocolVersion.MQTT_3_1;
    int flags = isVersion31 ? clearUnusedFlags(fields.readByte()) : fields.readByte();
    checkFlags(version, flags);
    boolean cleanStart = (flags & CLEAN_START_FLAG) != 0;
    int keepAliveSeconds = fields.readShort();

    properties.read(version, CONNECT_PROPERTIES);
    boolean isPersistentVersion3 = version != ProtocolVersion.MQTT_5 && !cleanStart;
    long expirySeconds =
        properties.getNumber(
            SESSION_EXPIRY_INTERVAL, isPersistentVersion3 ? ConnectOptions.NEVER_EXPIRES : 0);
    int receiveMaximum = (int) properties.getNumber(RECEIVE_MAXIMUM, DEFAULT_RECEIVE_MAXIMUM);
    long maxPacketBytes = properties.getNumber(MAXIMUM_PACKET_SIZE, FixedHeader.MAX_VARINT);
    int topicAliasMaximum = (int) properties.getNumber(Property.TOPIC_ALIAS_MAXIMUM, 0);
    String authenticationMethod = properties.getString(AUTHENTICATION_METHOD);
    if (authenticationMethod == null && properties.contains(AUTHENTICATION_DATA)) {
      throw ProtocolViolationException.createProtocolError("authentication data has no method");
    }

    String clientId = fields.readString();
    Will will = (flags & WILL_FLAG) != 0 ? readWill(version, flags) : null;
    String userName = hasCredential(version, flags, USER_NAME_FLAG) ? fields.readString() : null;
    byte[] password = hasCredential(version, flags, PASSWORD_FLAG) ? fields.readBinary() : null;
    fields.requireEnd();
    return new ConnectPacket(
        clientId,
        cleanStart,
        keepAliveSeconds,
        expirySeconds,
        receiveMaximum,
        (int) Math.min(maxPacketBytes, FixedHeader.MAX_VARINT),
        topicAliasMaximum,
        will,
        authenticationMethod,
        userName,
        password);
  }

  /** In MQTT 3.1, the remaining length takes precedence over {@code flag}. */
  private boolean hasCredential(ProtocolVersion version, int flags, int flag) {
    return (flags & flag) != 0 && (version != ProtocolVersion.MQTT_3_1 || fields.hasRemaining());
  }

  /** MQTT 3.1 prescribes no value for the flags that a CONNECT does not use. */
  private static int clearUnusedFlags(int flags) {
    int unusedWillFlags = (flags & WILL_FLAG) == 0 ? WILL_QOS_MASK | WILL_RETAIN_FLAG : 0;
    return flags & ~(RESERVED_FLAG | unusedWillFlags);
  }

  private static void checkFlags(ProtocolVersion version, int flags) {
    boolean hasInvalidWillFlags =
        (flags & WILL_FLAG) == 0
            ? (flags & (WILL_QOS_MASK | WILL_RETAIN_FLAG)) != 0
            : (flags & WILL_QOS_MASK) == WILL_QOS_MASK;
    boolean hasPasswordOnly = (flags & (USER_NAME_FLAG | PASSWORD_FLAG)) == PASSWORD_FLAG;
    if ((flags & RESERVED_FLAG) != 0
        || hasInvalidWillFlags
        || (hasPasswordOnly && version != ProtocolVersion.MQTT_5)) {
      throw createMalformed("connect flags 0x" + Integer.toHexString(flags) + " are invalid");
    }
  }

  private Will readWill(ProtocolVersion version, int flags) {
    properties.read(version, WILL_PROPERTIES);
    MessageProperties messageProperties = MessagePropertiesCodec.decode(properties);
    if (messageProperties.hasTooManyUserProperties()) {
      throw new ProtocolViolationException(
          ReasonCode.QUOTA_EXCEEDED,
          "will exceeds maxUserProperties=" + MessageProperties.MAX_USER_PROPERTIES);
    }
    String topic = topicSyntax.readName(fields);
    int qos = (flags & WILL_QOS_MASK) >>> 3;
    boolean retain = (flags & WILL_RETAIN_FLAG) != 0;
    return new Will(
        new MqttMessage(topic, qos, retain, fields.readBinary(), messageProperties),
        properties.getNumber(WILL_DELAY_INTERVAL, 0));
  }
}
