package io.onelog.stream.server.retained;

import io.onelog.core.codec.RecordCodec;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.retained.RetainedTable.Stored;

/** Converts between retained messages and their form in a {@link RetainedTable}. */
public final class StoredMessageCodec {
  public static final RecordCodec<RetainedMessage> MESSAGE_CODEC =
      RecordCodec.of(RetainedMessage.class);

  /** The heap cost of a message beyond its topic and record. */
  private static final int OVERHEAD_BYTES = 200;

  private StoredMessageCodec() {}

  /** Returns the size that the current record takes in a table, which is 0 for a deletion. */
  public static long measureRecord(String topic, RecordReader record) {
    return record.getValue().getLength() == 0
        ? 0
        : measureTopic(topic) + RecordDecoder.measureMessage(record);
  }

  /** Returns the size of an entry for {@code topic} without content. */
  public static long measureTopic(String topic) {
    return (long) OVERHEAD_BYTES + topic.length();
  }

  public static RetainedMessage decodeMessage(Stored stored) {
    return MESSAGE_CODEC.decode(stored.encoded());
  }

  public static Stored encodeMessage(RetainedMessage retained, long sizeBytes) {
    boolean isDeletion = retained.message().payload().length == 0;
    return createStored(
        retained, sizeBytes, isDeletion ? new byte[0] : MESSAGE_CODEC.encode(retained));
  }

  private static Stored createStored(RetainedMessage retained, long sizeBytes, byte[] encoded) {
    MqttMessage message = retained.message();
    long expirySeconds = message.properties().expirySeconds();
    return new Stored(
        message.topic(),
        retained.offset(),
        expirySeconds == MessageProperties.NO_EXPIRY
            ? RetainedTable.NEVER
            : retained.expiryStartMs() + expirySeconds * 1000,
        sizeBytes,
        encoded);
  }
}
