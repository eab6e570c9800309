package io.onelog.stream.mapping;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.record.Slice;

/**
 * Builds the value of {@code mqtt.origin} without allocation: the hash of the topic on which a
 * message was published, then the hash of each header that describes only that message. The hashes
 * are decimal and separated by commas. They are stored, so the hash function must never change.
 */
final class OriginHeader {
  static final char SEPARATOR = ',';

  private static final int HASH_MULTIPLIER = 257;

  private final WireWriter headerHashes = new WireWriter();
  private final WireWriter value = new WireWriter();

  static int hashTopic(Slice topic) {
    return hashBytes(0, topic);
  }

  static int hashHeader(MqttHeader header, Slice headerValue) {
    return hashBytes(header.getHashSeed(), headerValue);
  }

  void addHeader(MqttHeader header, Slice headerValue) {
    writeDecimal(hashHeader(header, headerValue), headerHashes.writeByte(SEPARATOR));
  }

  boolean hasHeaders() {
    return headerHashes.getSize() > 0;
  }

  /** Points {@code target} at the value, which is valid until the next call, and starts anew. */
  Slice finishValue(Slice topic, Slice target) {
    writeDecimal(hashTopic(topic), value.clear());
    value.writeRaw(headerHashes.reserve(0), 0, headerHashes.getSize());
    headerHashes.clear();
    return target.wrap(value.reserve(0), 0, value.getSize());
  }

  private static int hashBytes(int seed, Slice bytes) {
    int hash = seed;
    for (int index = 0; index < bytes.getLength(); index++) {
      hash = hash * HASH_MULTIPLIER + Byte.toUnsignedInt(bytes.getByte(index));
    }
    return hash & Integer.MAX_VALUE;
  }

  private static void writeDecimal(int number, WireWriter target) {
    if (number >= 10) {
      writeDecimal(number / 10, target);
    }
    target.writeByte('0' + number % 10);
  }
}
