package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a message as the body of a Kafka record. Headers with default values are omitted. A
 * message without properties is encoded without allocation.
 */
public final class RecordEncoder {
  private final WireWriter headers = new WireWriter();
  private final OriginHeader origin = new OriginHeader();
  private final ByteBuffer digits = UTF_8.encode("012");
  private final Slice value = new Slice();
  private int headerCount;

  /** Appends the key, value and headers of a {@code publication} that has been resolved. */
  public void writeBody(Publication publication, WireWriter target) {
    publication.getKey().writeFieldTo(target);
    publication.getPayload().writeFieldTo(target);
    if (!publication.getSubtopic().isNull()) {
      addListedHeader(MqttHeader.TOPIC, publication.getSubtopic());
    }
    if (publication.getQos() != MqttHeader.DEFAULT_QOS) {
      addDigit(MqttHeader.QOS, publication.getQos());
    }
    if (publication.isRetain()) {
      addDigit(MqttHeader.RETAIN, 1);
    }
    addProperties(publication.getProperties());
    if (origin.hasHeaders()) {
      writeHeader(MqttHeader.ORIGIN, origin.finishValue(publication.getTopic(), value));
    }
    addUserProperties(publication.getProperties());
    target.writeVarint(headerCount);
    if (headerCount > 0) {
      target.writeRaw(headers.reserve(0), 0, headers.getSize());
      headers.clear();
      headerCount = 0;
    }
  }

  private void addProperties(MessageProperties properties) {
    if (properties.utf8Payload()) {
      addDigit(MqttHeader.PAYLOAD_FORMAT, 1);
    }
    if (properties.expirySeconds() != MessageProperties.NO_EXPIRY) {
      addText(MqttHeader.MESSAGE_EXPIRY, Long.toString(properties.expirySeconds()));
    }
    addText(MqttHeader.CONTENT_TYPE, properties.contentType());
    addText(MqttHeader.RESPONSE_TOPIC, properties.responseTopic());
    byte[] correlationData = properties.correlationData();
    if (correlationData != null) {
      // Not listed in the origin, because a response carries the correlation data of its request.
      writeHeader(MqttHeader.CORRELATION_DATA, value.wrap(correlationData));
    }
    if (properties.publisherId() != MessageProperties.NO_PUBLISHER) {
      addText(MqttHeader.PUBLISHER, Long.toString(properties.publisherId()));
    }
  }

  private void addUserProperties(MessageProperties properties) {
    for (int i = 0; i < properties.userProperties().size(); i++) {
      UserProperty property = properties.userProperties().get(i);
      boolean isReserved = property.name().startsWith(MqttHeader.RESERVED_PREFIX);
      String name = isReserved ? MqttHeader.ESCAPE_PREFIX + property.name() : property.name();
      headerCount++;
      writeField(name.getBytes(UTF_8));
      writeField(property.value().getBytes(UTF_8));
    }
  }

  private void writeHeader(MqttHeader header, Slice headerValue) {
    headerCount++;
    headerValue.writeFieldTo(header.writeName(headers));
  }

  /** Adds a header that must not apply to a record that is derived from this one. */
  private void addListedHeader(MqttHeader header, Slice headerValue) {
    writeHeader(header, headerValue);
    origin.addHeader(header, headerValue);
  }

  private void addDigit(MqttHeader header, int digit) {
    addListedHeader(header, value.wrap(digits, digit, 1));
  }

  private void addText(MqttHeader header, @Nullable String text) {
    if (text != null) {
      addListedHeader(header, value.wrap(text.getBytes(UTF_8)));
    }
  }

  private void writeField(byte[] bytes) {
    headers.writeVarint(bytes.length).writeRaw(bytes);
  }
}
