package io.onelog.testkit;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void shouldPassWhileTheAssertionFails() {
    assertThatNoException()
        .isThrownBy(() -> expectFailure("example", () -> assertThat(1).isEqualTo(2)));
  }

  @Test
  void shouldFailOnceTheAssertionPasses() {
    assertThatThrownBy(() -> expectFailure("example", () -> assertThat(1).isEqualTo(1)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("'example' passed");
  }

  @Test
  void shouldPropagateOtherExceptions() {
    assertThatThrownBy(() -> expectFailure("example", () -> Integer.parseInt("x")))
        .isInstanceOf(NumberFormatException.class);
  }
}
