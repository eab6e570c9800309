package io.onelog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import org.junit.jupiter.api.Test;

class PatternMatchesTest {
  @Test
  void shouldMatchNothingWithSavedPatternThatOverflowsTheStack() {
    assertThat(PatternMatches.matchesName(Pattern.compile("((a?){1000}){50}"), "a")).isFalse();
    assertThat(PatternMatches.matchesName(Pattern.compile("(a?){800}"), "a")).isTrue();
  }
}
