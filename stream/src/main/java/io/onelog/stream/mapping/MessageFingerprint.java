package io.onelog.stream.mapping;

import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit hash that distinguishes a resent QoS 2 message from another one with its packet id. It
 * omits the expiry and the publisher id, which can change between two attempts. Shards store the
 * result, so the function must never change.
 */
public final class MessageFingerprint {
  /** Stands for a message that an earlier release appended. No message has this fingerprint. */
  public static final long UNKNOWN = 0;

  /** Stands for a packet id that is not held. No message has this fingerprint either. */
  public static final long ABSENT = Long.MIN_VALUE;

  private MessageFingerprint() {}

  static long computeFingerprint(Publication message) {
    MessageProperties properties = message.getProperties();
    long hash = mixWord(0, (message.isRetain() ? 1 : 0) + (properties.utf8Payload() ? 2 : 0));
    hash = mixBytes(mixBytes(hash, message.getTopic()), message.getPayload());
    hash = mixText(mixText(hash, properties.contentType()), properties.responseTopic());
    hash = mixWord(hash, properties.userProperties().size());
    for (int i = 0; i < properties.userProperties().size(); i++) {
      UserProperty property = properties.userProperties().get(i);
      hash = mixText(mixText(hash, property.name()), property.value());
    }
    byte[] correlationData = properties.correlationData();
    if (correlationData != null) {
      hash = mixBytes(hash, new Slice().wrap(correlationData));
    }
    return avoidReservedValues(hash);
  }

  /** Adds a record's key, value and headers to the fingerprint of a Kafka producer's batch. */
  public static long addRecord(long batchFingerprint, RecordReader record) {
    return avoidReservedValues(mixBytes(batchFingerprint, record.getBody()));
  }

  private static long avoidReservedValues(long hash) {
    return hash == UNKNOWN || hash == ABSENT ? 1 : hash;
  }

  private static long mixBytes(long seed, Slice bytes) {
    long hash = mixWord(seed, bytes.getLength());
    int index = 0;
    for (; index + Long.BYTES <= bytes.getLength(); index += Long.BYTES) {
      hash = mixWord(hash, bytes.getLong(index));
    }
    long lastWord = 0;
    for (; index < bytes.getLength(); index++) {
      lastWord = lastWord << Byte.SIZE | Byte.toUnsignedLong(bytes.getByte(index));
    }
    return mixWord(hash, lastWord);
  }

  private static long mixText(long seed, @Nullable String text) {
    long hash = mixWord(seed, text == null ? -1 : text.length());
    for (int i = 0; text != null && i < text.length(); i++) {
      hash = mixWord(hash, text.charAt(i));
    }
    return hash;
  }

  /** One step of SplitMix64, which is a bijection of each argument. */
  private static long mixWord(long seed, long word) {
    long hash = (seed ^ word) + 0x9E37_79B9_7F4A_7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D0_49BB_1331_11EBL;
    return hash ^ (hash >>> 31);
  }
}
