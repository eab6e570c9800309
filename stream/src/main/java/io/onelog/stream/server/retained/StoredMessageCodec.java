package io.onelog.stream.server.retained;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.retained.RetainedTable.Stored;

/** Converts between retained messages and their form in a {@link RetainedTable}. */
public final class StoredMessageCodec {
  public static final RecordCodec<RetainedMessage> MESSAGE_CODEC =
      RecordCodec.of(RetainedMessage.class);

  private static final RecordCodec<RetainedMessage.Origin> ORIGIN_CODEC =
      RecordCodec.of(RetainedMessage.Origin.class);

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
    return decodeMessage(stored.encoded());
  }

  /** The message has the layout of version 1, and is followed by its origin if it has one. */
  static RetainedMessage decodeMessage(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    RetainedMessage retained = MESSAGE_CODEC.read(reader);
    return reader.hasRemaining()
        ? retained.withOrigin(ORIGIN_CODEC.read(reader.setClusterVersion(V4)))
        : retained;
  }

  /** Only an entry or a hand-off of version 4 gives a message an origin. */
  @Since(V4)
  private static byte[] encodeWithOrigin(RetainedMessage retained, RetainedMessage.Origin origin) {
    WireWriter writer = new WireWriter();
    MESSAGE_CODEC.write(writer, retained.withOrigin(null));
    ORIGIN_CODEC.write(writer.setClusterVersion(V4), origin);
    return writer.toByteArray();
  }

  public static Stored encodeMessage(RetainedMessage retained, long sizeBytes) {
    if (retained.message().payload().length == 0) {
      return createStored(retained, sizeBytes, new byte[0]);
    }
    RetainedMessage.Origin origin = retained.origin();
    return createStored(
        retained,
        sizeBytes,
        origin == null ? MESSAGE_CODEC.encode(retained) : encodeWithOrigin(retained, origin));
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
