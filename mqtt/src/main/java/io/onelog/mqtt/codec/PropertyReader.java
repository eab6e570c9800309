package io.onelog.mqtt.codec;

import static io.onelog.mqtt.codec.ProtocolViolationException.createMalformed;
import static io.onelog.mqtt.codec.ProtocolViolationException.createProtocolError;

import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.UserProperty;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Validates the property section of an MQTT 5 packet and remembers where each value lies. Strings
 * and binary data are copied only on request, while the packet's buffer is still valid.
 */
final class PropertyReader {
  private static final long NON_ZERO_MASK =
      Property.toMask(
          Property.SUBSCRIPTION_IDENTIFIER, Property.RECEIVE_MAXIMUM, Property.MAXIMUM_PACKET_SIZE);

  private final FieldReader fields;

  /** By property id: the value of a number, or the buffer index of a string or binary data. */
  private final long[] values = new long[Property.ID_LIMIT];

  /** The buffer indexes of the names and values of the user properties, alternating. */
  private final IntArrayList userPropertyIndexes = new IntArrayList();

  private long presentMask;

  PropertyReader(FieldReader fields) {
    this.fields = fields;
  }

  /**
   * Reads the section at the cursor, which may hold only the properties in {@code allowedMask}. For
   * MQTT 3.1.1 it reads nothing and reports every property as absent.
   */
  void read(ProtocolVersion version, long allowedMask) {
    clear();
    if (version != ProtocolVersion.MQTT_5) {
      return;
    }
    int length = fields.readVarint();
    int endIndex = fields.getIndex() + length;
    while (fields.getIndex() < endIndex) {
      readProperty(allowedMask);
    }
    if (fields.getIndex() != endIndex) {
      throw createMalformed("last property exceeds the property length of " + length);
    }
  }

  void clear() {
    presentMask = 0;
    userPropertyIndexes.clear();
  }

  boolean containsAny(long mask) {
    return (presentMask & mask) != 0;
  }

  boolean contains(Property property) {
    return containsAny(property.getMask());
  }

  long getNumber(Property property, long defaultValue) {
    return contains(property) ? values[property.getId()] : defaultValue;
  }

  @Nullable String getString(Property property) {
    return contains(property) ? fields.getStringAt((int) values[property.getId()]) : null;
  }

  byte @Nullable [] getBinary(Property property) {
    return contains(property) ? fields.getBinaryAt((int) values[property.getId()]) : null;
  }

  /**
   * Returns the user properties in packet order, up to the first one above {@link
   * MessageProperties#MAX_USER_PROPERTIES}.
   */
  List<UserProperty> getUserProperties() {
    List<UserProperty> properties = new ArrayList<>(userPropertyIndexes.size() / 2);
    for (int i = 0; i < userPropertyIndexes.size(); i += 2) {
      String name = fields.getStringAt(userPropertyIndexes.getInt(i));
      String value = fields.getStringAt(userPropertyIndexes.getInt(i + 1));
      properties.add(new UserProperty(name, value));
    }
    return properties;
  }

  private void readProperty(long allowedMask) {
    int id = fields.readVarint();
    Property property = Property.findById(id);
    if (property == null || (allowedMask & property.getMask()) == 0) {
      throw createMalformed("property id=" + id + " is not valid in this packet");
    }
    if (property != Property.USER_PROPERTY && contains(property)) {
      throw createProtocolError(property + " appears more than once");
    }
    long value =
        switch (property.getType()) {
          case BOOLEAN -> fields.readByte();
          case SHORT -> fields.readShort();
          case INT -> fields.readInt();
          case VARINT -> fields.readVarint();
          case STRING -> fields.skipString();
          case BINARY -> fields.skipBinary();
          case STRING_PAIR -> skipUserProperty();
        };
    boolean isOutOfRange =
        (property.getType() == Property.Type.BOOLEAN && value > 1)
            || (value == 0 && (NON_ZERO_MASK & property.getMask()) != 0);
    if (isOutOfRange) {
      throw createProtocolError(property + "=" + value + " is out of range");
    }
    values[id] = value;
    presentMask |= property.getMask();
  }

  private int skipUserProperty() {
    int nameIndex = fields.skipString();
    int valueIndex = fields.skipString();
    if (userPropertyIndexes.size() / 2 <= MessageProperties.MAX_USER_PROPERTIES) {
      userPropertyIndexes.addInt(nameIndex);
      userPropertyIndexes.addInt(valueIndex);
    }
    return nameIndex;
  }
}
