package io.onelog.kafka.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.stream.record.Compression;
import io.onelog.stream.record.Decompressor;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

class KafkaDecompressorTest {
  private static final byte[] TEXT = "reading 42;".repeat(20_000).getBytes(UTF_8);

  private Decompressor decompressor = new KafkaDecompressor();

  @Test
  void shouldReadBareSnappyBlock() throws IOException {
    assertThat(decompress(Compression.SNAPPY, Snappy.compress(TEXT))).isEqualTo(TEXT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ffffffff0700", "82534e4150505900 00000001 00000001 7fffffff 00"})
  void shouldRefuseSnappyBlockThatClaimsTwoGibibytes(String hex) {
    byte[] block = parseHex(hex);

    assertThatThrownBy(() -> decompress(Compression.SNAPPY, block))
        .hasMessageContaining("invalid Snappy block");
  }

  @ParameterizedTest
  @EnumSource(value = Compression.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void shouldRefuseUncompressedBytes(Compression compression) {
    assertThatThrownBy(() -> decompress(compression, TEXT)).isInstanceOf(IOException.class);
  }

  /** An {@link Error} from a compression library would stop the node. */
  @ParameterizedTest
  @EnumSource(value = Compression.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void shouldThrowOnlyExceptionsForMutatedInput(Compression compression) throws IOException {
    byte[] valid = compress(compression);
    assertThat(decompress(compression, valid)).isEqualTo(TEXT);
    SplittableRandom random = new SplittableRandom(1);
    int failureCount = 0;

    for (int round = 0; round < 2_000; round++) {
      byte[] mutated =
          Arrays.copyOf(
              valid, random.nextBoolean() ? valid.length : random.nextInt(1, valid.length));
      int range = random.nextBoolean() ? mutated.length : Math.min(mutated.length, 32);
      mutated[random.nextInt(range)] = (byte) random.nextInt();
      try {
        decompress(compression, mutated);
      } catch (IOException | RuntimeException e) {
        failureCount++;
      }
    }

    assertThat(failureCount).isPositive();
    assertThat(decompress(compression, valid)).isEqualTo(TEXT);
  }

  @ParameterizedTest
  @EnumSource(value = Compression.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void shouldRefuseProducedBytesAfterLastFrame(Compression compression) throws IOException {
    byte[] frame = compress(compression);
    decompressor = new StrictDecompressor();

    assertThat(decompress(compression, frame)).isEqualTo(TEXT);
    assertThatException()
        .isThrownBy(() -> decompress(compression, Arrays.copyOf(frame, frame.length + 2)));
  }

  @Test
  void shouldReadSecondGzipMemberOnlyInStoredBatch() throws IOException {
    byte[] member = compress(Compression.GZIP);
    byte[] members = ByteBuffer.allocate(2 * member.length).put(member).put(member).array();
    assertThat(decompress(Compression.GZIP, members)).hasSize(2 * TEXT.length);

    decompressor = new StrictDecompressor();

    assertThatThrownBy(() -> decompress(Compression.GZIP, members))
        .hasMessageContaining("expected one compressed frame");
  }

  @ParameterizedTest
  @CsvSource({
    "content checksum, LZ4, 04224d18 6440a7 0100008061 00000000 %s, 56740d55, 00000000",
    "content size, LZ4, 04224d18 6840 %s 0100008061 00000000, 01000000000000002c, 0200000000000000a0",
    "end mark, LZ4, 04224d18 604082 0100008061 %s, 00000000, 00000080",
    "reserved flag, GZIP, 1f8b08 %s 0000000002034b040043beb7e801000000, 00, 80",
    "version, SNAPPY, 82534e4150505900 %s 00000001 00000003 010061, 00000001, 00000000",
    "skippable frame, ZSTD, %s 28b52ffd 2001 09000061, '', 502a4d18 00000000",
    "two frames, ZSTD, %s 28b52ffd 2001 09000061, '', 28b52ffd 2000 010000",
  })
  void shouldRefuseProducedFrameThatSomeClientCannotRead(
      String field, Compression compression, String template, String validHex, String invalidHex)
      throws IOException {
    byte[] valid = parseHex(template.formatted(validHex));
    byte[] invalid = parseHex(template.formatted(invalidHex));
    assertThat(decompress(compression, invalid)).as("stored batch").containsExactly('a');

    decompressor = new StrictDecompressor();

    assertThat(decompress(compression, valid)).containsExactly('a');
    assertThatThrownBy(() -> decompress(compression, invalid), field)
        .isInstanceOf(IOException.class);
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }

  private static byte[] compress(Compression compression) throws IOException {
    ByteBufferOutputStream output = new ByteBufferOutputStream(TEXT.length);
    try (OutputStream stream =
        org.apache.kafka.common.compress.Compression.of(CompressionType.forId(compression.getId()))
            .build()
            .wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      stream.write(TEXT);
    }
    return Arrays.copyOf(output.buffer().array(), output.position());
  }

  private byte[] decompress(Compression compression, byte[] compressed) throws IOException {
    ByteBuffer direct = ByteBuffer.allocateDirect(compressed.length).put(compressed).flip();
    try (InputStream stream = decompressor.openStream(compression, direct.asReadOnlyBuffer())) {
      return stream.readAllBytes();
    }
  }
}
