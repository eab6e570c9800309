package io.onelog.mqtt.codec;

import io.onelog.stream.mapping.DisallowedCharacters;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.UserProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the last user property of an MQTT 5 delivery, which tells escaped {@link
 * DisallowedCharacters} from equal literal text. It lists each as {@code STRING:INDEX}. A message
 * that has a property of this name gets the marker too, so the last one is always the server's.
 */
final class EscapeMarker {
  private static final String NAME = "onelog.escaped";
  private static final int TOPIC_NUMBER = 0;
  private static final int CONTENT_TYPE_NUMBER = 1;
  private static final int RESPONSE_TOPIC_NUMBER = 2;
  private static final int FIRST_USER_STRING_NUMBER = 3;

  /** Bounds the growth of a packet. A longer list ends with {@code *}. */
  private static final int MAX_LENGTH = 16_384;

  private EscapeMarker() {}

  static void writeIfNeeded(MqttMessage message, FieldWriter target) {
    MessageProperties properties = message.properties();
    StringBuilder positions = appendPositions(null, TOPIC_NUMBER, message.topic());
    positions = appendPositions(positions, CONTENT_TYPE_NUMBER, properties.contentType());
    positions = appendPositions(positions, RESPONSE_TOPIC_NUMBER, properties.responseTopic());
    boolean hasName = false;
    List<UserProperty> userProperties = properties.userProperties();
    for (int index = 0; index < userProperties.size(); index++) {
      UserProperty property = userProperties.get(index);
      int stringNumber = FIRST_USER_STRING_NUMBER + 2 * index;
      positions = appendPositions(positions, stringNumber, property.name());
      positions = appendPositions(positions, stringNumber + 1, property.value());
      hasName |= property.name().equals(NAME);
    }
    if (positions != null || hasName) {
      target.writeProperty(Property.USER_PROPERTY, NAME).writeString(formatValue(positions));
    }
  }

  private static String formatValue(@Nullable StringBuilder positions) {
    if (positions == null) {
      return "";
    }
    return positions.length() > MAX_LENGTH ? positions + ",*" : positions.toString();
  }

  /** {@code positions} and the result are null until a string has a disallowed character. */
  private static @Nullable StringBuilder appendPositions(
      @Nullable StringBuilder positions, int stringNumber, @Nullable String text) {
    if (text == null || !DisallowedCharacters.containsAny(text)) {
      return positions;
    }
    StringBuilder result = positions == null ? new StringBuilder() : positions;
    int[] codePoints = text.codePoints().toArray();
    for (int index = 0; index < codePoints.length && result.length() <= MAX_LENGTH; index++) {
      if (DisallowedCharacters.isDisallowed(codePoints[index])) {
        result.append(result.isEmpty() ? "" : ",").append(stringNumber).append(':').append(index);
      }
    }
    return result;
  }
}
