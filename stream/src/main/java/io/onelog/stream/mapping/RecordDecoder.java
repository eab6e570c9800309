package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.record.BatchValidator;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the MQTT view of the current record of a reader. The values of {@code mqtt.*} headers were
 * validated on write; if one repeats, the last wins.
 */
public final class RecordDecoder {
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;
  private static final long NO_DEADLINE = -1;

  /** The header of a record that expires from its timestamp, whatever its stream's setting. */
  private static final byte[] BACKFILL_HEADER = "onelog.backfill".getBytes(UTF_8);

  private RecordDecoder() {}

  /** Returns the part of the topic that the record has in a header, if there is one. */
  public static @Nullable String findSubtopic(TopicTemplate template, RecordReader record) {
    return new EffectiveHeaders(template, record).findSubtopic();
  }

  /** Returns the topic, or null if it would be empty or longer than MQTT allows. */
  public static @Nullable String decodeTopic(TopicTemplate template, RecordReader record) {
    return formatTopic(template, record, findSubtopic(template, record));
  }

  private static @Nullable String formatTopic(
      TopicTemplate template, RecordReader record, @Nullable String subtopic) {
    String key = KeyEncoding.forTemplate(template).encode(record.getKey());
    String topic = template.formatTopic(key, subtopic);
    boolean fits =
        topic.length() <= MqttStrings.MAX_BYTES / MAX_UTF8_BYTES_PER_CHAR
            || topic.getBytes(UTF_8).length <= MqttStrings.MAX_BYTES;
    return fits && !topic.isEmpty() ? topic : null;
  }

  /**
   * Returns a copy of the message, or null if {@link #decodeTopic} does. A null value is an empty
   * payload. A header that is not a pair of MQTT strings is left out, and so are the user
   * properties above the header limit, which only records of version 0.1.0 can exceed.
   */
  public static @Nullable MqttMessage decodeMessage(TopicTemplate template, RecordReader record) {
    return decodeMessage(template, record, new HeaderValues());
  }

  private static @Nullable MqttMessage decodeMessage(
      TopicTemplate template, RecordReader record, HeaderValues values) {
    EffectiveHeaders headers = new EffectiveHeaders(template, record);
    String topic = formatTopic(template, record, headers.findSubtopic());
    if (topic == null) {
      return null;
    }
    while (headers.nextHeader()) {
      values.addHeader(headers.getHeader(), record.getHeaderName(), record.getHeaderValue());
    }
    return new MqttMessage(
        topic, values.qos, values.retain, record.getValue().toByteArray(), values.toProperties());
  }

  /** As {@link #decodeMessage}, with the expiry of a record that was appended at {@code time}. */
  public static @Nullable TimedMessage decodeTimedMessage(
      TopicTemplate template, RecordReader record, AppendTime time) {
    HeaderValues values = new HeaderValues();
    MqttMessage message = decodeMessage(template, record, values);
    if (message == null) {
      return null;
    }
    long startMs =
        time.startsExpiry() && !values.isBackfill
            ? time.elapsedMillis()
            : time.computeEarlierElapsedMillis(record.getTimestamp());
    TimedMessage timed = new TimedMessage(startMs, message);
    return values.deadlineMs == NO_DEADLINE
        ? timed
        : timed.withDeadline(values.deadlineMs - time.getStepOffsetMillis());
  }

  /** Returns whether the record has the RETAIN flag. */
  public static boolean isRetained(TopicTemplate template, RecordReader record) {
    boolean retain = false;
    EffectiveHeaders headers = new EffectiveHeaders(template, record);
    while (headers.nextHeader()) {
      if (headers.getHeader() == MqttHeader.RETAIN) {
        retain = MqttHeader.parseNumber(record.getHeaderValue()) == 1;
      }
    }
    return retain;
  }

  /** Returns the size of the record's body without {@code mqtt.origin}, which no message holds. */
  public static int measureMessage(RecordReader record) {
    int sizeBytes = record.getBody().getLength();
    record.rewindHeaders();
    while (record.nextHeader()) {
      if (MqttHeader.findByName(record.getHeaderName()) == MqttHeader.ORIGIN) {
        sizeBytes -= measureField(record.getHeaderName()) + measureField(record.getHeaderValue());
      }
    }
    return sizeBytes;
  }

  private static int measureField(Slice field) {
    return WireWriter.getVarintSize(field.getLength()) + field.getLength();
  }

  private static final class HeaderValues {
    private final List<UserProperty> userProperties = new ArrayList<>();
    private int userHeaderCount;
    private int qos = MqttHeader.DEFAULT_QOS;
    private boolean retain;
    private boolean utf8Payload;
    private boolean isBackfill;
    private long deadlineMs = NO_DEADLINE;
    private long expirySeconds = MessageProperties.NO_EXPIRY;
    private @Nullable String contentType;
    private @Nullable String responseTopic;
    private byte @Nullable [] correlationData;
    private long publisherId = MessageProperties.NO_PUBLISHER;

    void addHeader(@Nullable MqttHeader header, Slice name, Slice value) {
      if (header == null) {
        isBackfill |= name.hasContent(BACKFILL_HEADER);
        if (userHeaderCount++ < BatchValidator.MAX_HEADERS_PER_RECORD) {
          addUserProperty(name, value);
        }
        return;
      }
      switch (header) {
        case TOPIC, ORIGIN -> {}
        case QOS -> qos = (int) MqttHeader.parseNumber(value);
        case RETAIN -> retain = MqttHeader.parseNumber(value) == 1;
        case PAYLOAD_FORMAT -> utf8Payload = MqttHeader.parseNumber(value) == 1;
        case MESSAGE_EXPIRY -> expirySeconds = MqttHeader.parseNumber(value);
        // Earlier releases stored this header without validation.
        case EXPIRES_AT ->
            deadlineMs = header.isValidValue(value) ? MqttHeader.parseNumber(value) : NO_DEADLINE;
        case CONTENT_TYPE -> contentType = value.toString();
        case RESPONSE_TOPIC -> responseTopic = value.toString();
        case CORRELATION_DATA -> correlationData = value.toByteArray();
        case PUBLISHER -> publisherId = MqttHeader.parseNumber(value);
      }
    }

    private void addUserProperty(Slice name, Slice value) {
      boolean isEscaped =
          name.toString().startsWith(MqttHeader.ESCAPE_PREFIX + MqttHeader.RESERVED_PREFIX);
      int nameStart = isEscaped ? MqttHeader.ESCAPE_PREFIX.length() : 0;
      Slice propertyName = new Slice().wrap(name, nameStart, name.getLength());
      if (MqttStrings.isString(propertyName) && MqttStrings.isString(value)) {
        userProperties.add(new UserProperty(propertyName.toString(), value.toString()));
      }
    }

    MessageProperties toProperties() {
      return new MessageProperties(
          utf8Payload,
          expirySeconds,
          contentType,
          responseTopic,
          correlationData,
          List.copyOf(userProperties),
          publisherId);
    }
  }
}
