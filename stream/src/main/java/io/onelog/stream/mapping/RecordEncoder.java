package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a message as the body of a Kafka record. Headers with default values are omitted. A
 * message without properties is encoded without allocation.
 */
public final class RecordEncoder {
  private final WireWriter headers = new WireWriter();
  private int headerCount;

  /** Appends the key, value and headers of a {@code publication} that has been resolved. */
  public void writeBody(Publication publication, WireWriter target) {
    publication.getKey().writeFieldTo(target);
    publication.getPayload().writeFieldTo(target);
    if (!publication.getSubtopic().isNull()) {
      publication.getSubtopic().writeFieldTo(startHeader(MqttHeader.TOPIC));
    }
    if (publication.getQos() != MqttHeader.DEFAULT_QOS) {
      addDigit(MqttHeader.QOS, publication.getQos());
    }
    if (publication.isRetain()) {
      addDigit(MqttHeader.RETAIN, 1);
    }
    addProperties(publication.getProperties());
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
      startHeader(MqttHeader.CORRELATION_DATA);
      writeField(correlationData);
    }
    if (properties.publisherId() != MessageProperties.NO_PUBLISHER) {
      addText(MqttHeader.PUBLISHER, Long.toString(properties.publisherId()));
    }
    for (int i = 0; i < properties.userProperties().size(); i++) {
      UserProperty property = properties.userProperties().get(i);
      boolean isReserved = property.name().startsWith(MqttHeader.RESERVED_PREFIX);
      String name = isReserved ? MqttHeader.ESCAPE_PREFIX + property.name() : property.name();
      headerCount++;
      writeField(name.getBytes(UTF_8));
      writeField(property.value().getBytes(UTF_8));
    }
  }

  private WireWriter startHeader(MqttHeader header) {
    headerCount++;
    return header.writeName(headers);
  }

  private void addDigit(MqttHeader header, int digit) {
    startHeader(header).writeVarint(1).writeByte('0' + digit);
  }

  private void addText(MqttHeader header, @Nullable String text) {
    if (text != null) {
      startHeader(header);
      writeField(text.getBytes(UTF_8));
    }
  }

  private void writeField(byte[] bytes) {
    headers.writeVarint(bytes.length).writeRaw(bytes);
  }
}
