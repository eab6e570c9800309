package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.stream.record.Slice;
import java.util.HexFormat;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyEncodingTest {
  /** Texts that are, resemble or nest escapes. */
  @Provide
  Arbitrary<String> provideTexts() {
    return Arbitraries.recursive(
        () -> Arbitraries.of("%null", "%x", "%x2F", "%x2", "a", "a/b", "+", "é", "\0", ""),
        texts -> texts.map(text -> "%x" + HexFormat.of().formatHex(text.getBytes(UTF_8))),
        0,
        3);
  }

  @ParameterizedTest
  @CsvSource({"d42,d42", "'',''", "50%,50%", "a/b,%x612f62", "%null,%x256e756c6c", "%x41,%x41"})
  void shouldEncodeDocumentedExamples(String key, String level) {
    assertThat(KeyEncoding.LEVEL.encode(new Slice().wrap(key.getBytes(UTF_8)))).isEqualTo(level);
  }

  @Test
  void shouldTellControlCharacterFromItsPercentEncoding() {
    assertThat(KeyEncoding.LEVEL.encode(new Slice().wrap("a\nb".getBytes(UTF_8))))
        .isEqualTo("%x610a62");
    assertThat(KeyEncoding.LEVEL.decode("%x610a62").toString()).isEqualTo("a\nb");
    assertThat(KeyEncoding.LEVEL.encode(new Slice().wrap("a%0Ab".getBytes(UTF_8))))
        .isEqualTo("a%0Ab");
  }

  @Test
  void shouldMapNullKey() {
    assertThat(KeyEncoding.LEVEL.encode(new Slice())).isEqualTo("%null");
    assertThat(KeyEncoding.LEVEL.decode("%null").isNull()).isTrue();
  }

  @Property(seed = "1")
  void shouldRestoreAnyKey(@ForAll @Size(max = 6) byte[] key, @ForAll KeyEncoding encoding) {
    String text = encoding.encode(new Slice().wrap(key));

    assertThat(text).doesNotContain("+", "#", "\0");
    assertThat(encoding.decode(text).hasContent(key)).isTrue();
  }

  @Property(seed = "2")
  void shouldBeBijectiveOnEscapes(
      @ForAll("provideTexts") String text, @ForAll KeyEncoding encoding) {
    shouldRestoreAnyKey(text.getBytes(UTF_8), encoding);
    if (text.startsWith("%")) {
      assertThat(encoding.encode(encoding.decode(text))).isEqualTo(text);
    }
  }

  @Property(seed = "3")
  void shouldSelectTheShardOfTheJavaProducer(
      @ForAll @Size(max = 40) byte[] key, @ForAll @IntRange(min = 1, max = 10_000) int shardCount) {
    assertThat(Partitioner.selectShard(new Slice().wrap(key), shardCount))
        .isEqualTo(Utils.toPositive(Utils.murmur2(key)) % shardCount);
  }
}
