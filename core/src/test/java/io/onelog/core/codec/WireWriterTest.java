package io.onelog.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WireWriterTest {
  @Test
  void shouldFreeTheCapacityOfARareLargeMessage() {
    WireWriter writer = new WireWriter().writeRaw(new byte[8 << 20]);

    for (int count = 0; count < 1000; count++) {
      writer.clear().writeInt(count);
    }

    assertThat(writer.getView().getInt()).isEqualTo(999);
    assertThat(writer.reserve(0).capacity()).isLessThan(1 << 20);
  }
}
