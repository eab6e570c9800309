package io.onelog.mqtt.codec;

import io.onelog.session.SharedFilter;
import io.onelog.stream.mapping.DisallowedCharacters;
import io.onelog.stream.mapping.TopicFilter;
import java.nio.ByteBuffer;

/** Checks topic names and topic filters against the specification and the server's limits. */
public record TopicSyntax(int maxTopicBytes, int maxTopicLevels) {
  /**
   * Requires a topic name: not empty, within the limits, and without wildcards or {@link
   * DisallowedCharacters}.
   */
  void checkName(ByteBuffer buffer, int offset, int length) {
    int levelCount = 1;
    boolean isPrintableAscii = true;
    for (int index = offset; index < offset + length; index++) {
      byte character = buffer.get(index);
      if (character == '/') {
        levelCount++;
      } else if (character == '+' || character == '#') {
        throw new ProtocolViolationException(
            ReasonCode.TOPIC_NAME_INVALID, "topic name contains a wildcard");
      } else if (character < ' ' || character > '~') {
        isPrintableAscii = false;
      }
    }
    checkLimits(length, levelCount, ReasonCode.TOPIC_NAME_INVALID);
    if (!isPrintableAscii
        && Utf8.containsCodePoint(buffer, offset, length, DisallowedCharacters::isDisallowed)) {
      throw new ProtocolViolationException(
          ReasonCode.TOPIC_NAME_INVALID, "topic name contains a control character or noncharacter");
    }
  }

  String readName(FieldReader fields) {
    int start = fields.skipString();
    checkName(fields.getBuffer(), start, fields.getLengthAt(start));
    return fields.getStringAt(start);
  }

  String readFilter(FieldReader fields) {
    int start = fields.skipString();
    String filter = fields.getStringAt(start);
    int levelCount = 1 + (int) filter.chars().filter(character -> character == '/').count();
    checkLimits(fields.getLengthAt(start), levelCount, ReasonCode.TOPIC_FILTER_INVALID);
    if (!TopicFilter.isValid(filter)) {
      throw new ProtocolViolationException(
          ReasonCode.TOPIC_FILTER_INVALID, "topic filter has a misplaced wildcard");
    }
    if (SharedFilter.isShared(filter) && !SharedFilter.isValid(filter)) {
      throw new ProtocolViolationException(
          ReasonCode.TOPIC_FILTER_INVALID, "shared subscription is not $share/NAME/FILTER");
    }
    return filter;
  }

  private void checkLimits(int length, int levelCount, ReasonCode reason) {
    if (length == 0 || length > maxTopicBytes || levelCount > maxTopicLevels) {
      throw new ProtocolViolationException(
          reason,
          "topic has %d bytes and %d levels; expected 1 to %d bytes and at most %d levels"
              .formatted(length, levelCount, maxTopicBytes, maxTopicLevels));
    }
  }
}
