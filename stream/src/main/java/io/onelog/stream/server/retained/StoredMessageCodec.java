package io.onelog.stream.server.retained;

import io.onelog.core.codec.RecordCodec;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.BatchValidator;
import io.onelog.stream.server.retained.RetainedTable.Stored;

/** Converts between retained messages and their form in a {@link RetainedTable}. */
final class StoredMessageCodec {
  private static final RecordCodec<RetainedMessage> MESSAGE_CODEC =
      RecordCodec.of(RetainedMessage.class);

  private StoredMessageCodec() {}

  static RetainedMessage decodeMessage(Stored stored) {
    return MESSAGE_CODEC.decode(stored.encoded());
  }

  /** Leaves out the user properties that {@link RecordDecoder} would not decode today. */
  static Stored limitUserProperties(Stored stored) {
    int maxCount = BatchValidator.MAX_HEADERS_PER_RECORD;
    if (stored.encoded().length <= maxCount) {
      return stored;
    }
    RetainedMessage retained = MESSAGE_CODEC.decode(stored.encoded());
    MqttMessage message = retained.message();
    MqttMessage limited =
        message.withProperties(message.properties().withFirstUserProperties(maxCount));
    return encodeMessage(
        new RetainedMessage(retained.offset(), retained.timestampMs(), limited),
        stored.sizeBytes());
  }

  static Stored encodeMessage(RetainedMessage retained, long sizeBytes) {
    MqttMessage message = retained.message();
    long expirySeconds = message.properties().expirySeconds();
    return new Stored(
        message.topic(),
        retained.offset(),
        expirySeconds == MessageProperties.NO_EXPIRY
            ? RetainedTable.NEVER
            : retained.timestampMs() + expirySeconds * 1000,
        sizeBytes,
        message.payload().length == 0 ? new byte[0] : MESSAGE_CODEC.encode(retained));
  }
}
