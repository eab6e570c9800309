package io.onelog.stream.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopicFilterTest {
  @ParameterizedTest
  @CsvSource({
    "a/#, a, true",
    "a/#, a/, true",
    "a/#, a/b/c, true",
    "a/#, ab, false",
    "a/+, a, false",
    "a/+, a/, true",
    "a/+, a/b/c, false",
    "a/+/#, a, false",
    "+/+, /a, true",
    "+, /a, false",
    "a/, a, false",
    "a, a/, false",
    "a/b, a/B, false",
    "'#', $SYS/a, false",
    "+/a, $SYS/a, false",
    "$SYS/#, $SYS/a, true",
    "a/+, a/$b, true",
  })
  void shouldMatchAsSpecified(String filter, String topic, boolean expected) {
    assertThat(TopicFilter.isValid(filter)).isTrue();
    assertThat(TopicFilter.matches(filter, topic)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a#", "#/a", "a/#/", "a+", "+a", "a/++", "##"})
  void shouldRejectMisplacedWildcards(String filter) {
    assertThat(TopicFilter.isValid(filter)).isFalse();
  }
}
