package io.onelog.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class WireWriterTest {
  @Test
  void shouldEncodeVarintsOfEveryBitLength() {
    Random random = new Random(1);
    for (int count = 0; count < 100 * Long.SIZE; count++) {
      long value = random.nextLong() >>> (count % Long.SIZE);
      WireWriter expected = new WireWriter();
      long remaining = value;
      for (; (remaining >>> 7) != 0; remaining >>>= 7) {
        expected.writeByte((int) remaining | 0x80);
      }
      byte[] expectedBytes = expected.writeByte((int) remaining).toByteArray();

      WireWriter writer = new WireWriter(0).writeUnsignedVarint(value);

      assertThat(writer.toByteArray()).isEqualTo(expectedBytes);
      assertThat(new WireReader(expectedBytes).readUnsignedVarint()).isEqualTo(value);
      WireReader reader = new WireReader(writer.writeLong(~value).getView());
      assertThat(reader.readUnsignedVarint()).isEqualTo(value);
      assertThat(reader.readLong()).isEqualTo(~value);
    }
  }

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
