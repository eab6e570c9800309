package io.onelog.session.server.shard.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonWriterTest {
  private static final byte[] NAME = JsonWriter.encodeName("name");

  private final JsonWriter writer = new JsonWriter();

  @ParameterizedTest
  @ValueSource(
      longs = {0, 9, 10, 99, 100, 999_999_999_999_999_999L, Long.MAX_VALUE, -1, Long.MIN_VALUE})
  void shouldWriteNumber(long value) throws IOException {
    writer.startObject().writeName(NAME).writeNumber(value);

    assertThat(finishAndReadFirstValue()).isEqualTo(Long.toString(value));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "plain{", "a\"b", "a\\b", "a\n\u0001\u007f", "é€😀"})
  void shouldWriteString(String part) throws IOException {
    writer.startObject().writeName(NAME).writeString(part.repeat(300));

    assertThat(finishAndReadFirstValue()).isEqualTo(part.repeat(300));
  }

  private String finishAndReadFirstValue() throws IOException {
    writer.writeName(NAME).writeNull();
    writer.endObject();
    ByteBuffer view = writer.getView();
    try (JsonParser parser = new JsonFactory().createParser(view.array(), 0, view.limit())) {
      parser.nextToken();
      parser.nextValue();
      String text = parser.getText();
      assertThat(parser.nextValue()).isEqualTo(JsonToken.VALUE_NULL);
      assertThat(parser.nextToken()).isEqualTo(JsonToken.END_OBJECT);
      return text;
    }
  }
}
