package io.onelog.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.server.http.ApiResponse;
import org.junit.jupiter.api.Test;

class BytesTest {
  private static final int VALUE_BYTES = 1 << 20;

  @Test
  void shouldNotMultiplyLargeValueOfControlCharacters() {
    Bytes encoded = Bytes.encodeBytes(new byte[VALUE_BYTES]);

    assertThat(ApiResponse.createJson(200, encoded).body().length).isLessThan(2 * VALUE_BYTES);
    assertThat(encoded.decodeBytes()).isEqualTo(new byte[VALUE_BYTES]);
  }

  @Test
  void shouldKeepLargeTextWithLineBreaks() {
    String text = "a\n".repeat(VALUE_BYTES);

    assertThat(Bytes.encodeBytes(text.getBytes(UTF_8)).text()).isEqualTo(text);
  }
}
