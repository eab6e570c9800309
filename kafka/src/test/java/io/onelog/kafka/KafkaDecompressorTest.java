package io.onelog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.stream.record.Compression;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyOutputStream;

class KafkaDecompressorTest {
  private static final byte[] TEXT = "reading 42;".repeat(20_000).getBytes(UTF_8);

  private final KafkaDecompressor decompressor = new KafkaDecompressor();

  @Test
  void shouldReadBareSnappyBlock() throws IOException {
    assertThat(decompress(Compression.SNAPPY, Snappy.compress(TEXT))).isEqualTo(TEXT);
  }

  @Test
  void shouldReadFramedSnappyBlocks() throws IOException {
    ByteArrayOutputStream framed = new ByteArrayOutputStream();
    try (SnappyOutputStream stream = new SnappyOutputStream(framed)) {
      stream.write(TEXT);
    }

    assertThat(decompress(Compression.SNAPPY, framed.toByteArray())).isEqualTo(TEXT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ffffffff0700", "82534e4150505900 00000001 00000001 7fffffff 00"})
  void shouldRefuseSnappyBlockThatClaimsTwoGibibytes(String hex) {
    byte[] block = HexFormat.of().parseHex(hex.replace(" ", ""));

    assertThatThrownBy(() -> decompress(Compression.SNAPPY, block))
        .hasMessageContaining("invalid Snappy block");
  }

  @ParameterizedTest
  @EnumSource(value = Compression.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void shouldRefuseUncompressedBytes(Compression compression) {
    assertThatThrownBy(() -> decompress(compression, TEXT)).isInstanceOf(IOException.class);
  }

  private byte[] decompress(Compression compression, byte[] compressed) throws IOException {
    ByteBuffer direct = ByteBuffer.allocateDirect(compressed.length).put(compressed).flip();
    try (InputStream stream = decompressor.openStream(compression, direct.asReadOnlyBuffer())) {
      return stream.readAllBytes();
    }
  }
}
