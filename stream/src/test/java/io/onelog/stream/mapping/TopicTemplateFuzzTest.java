package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.onelog.metadata.TopicTemplate;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** A template from a client is either refused, or parses back from its own text. */
class TopicTemplateFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of("devices/{key}/readings/#", "{key}", "a/+/{key}/+", "none")
        .map(text -> text.getBytes(UTF_8));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void shouldParseOrRefuseTemplate(byte[] input) {
    TopicTemplate template;
    try {
      template = TopicTemplate.parse(input == null ? "" : new String(input, UTF_8));
    } catch (IllegalArgumentException _) {
      return;
    }

    assertThat(TopicTemplate.parse(template.toString())).isEqualTo(template);
  }
}
