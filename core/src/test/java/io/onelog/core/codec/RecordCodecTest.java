package io.onelog.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.ShardId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Shape {}

  @TypeId(1)
  record Circle(int radius) implements Shape {}

  @TypeId(2)
  record Label(@Nullable String text, Color color) implements Shape {}

  record Drawing(
      long id,
      List<Shape> shapes,
      Map<ShardId, Set<String>> tags,
      byte @Nullable [] data,
      long[] offsets) {}

  private static final RecordCodec<Drawing> CODEC = RecordCodec.of(Drawing.class);

  @Property(seed = "1")
  void shouldRoundTrip(
      @ForAll long id, @ForAll int radius, @ForAll long[] offsets, @ForAll byte[] data) {
    Drawing drawing =
        new Drawing(
            id,
            List.of(new Circle(radius), new Label(null, Color.GREEN), new Label("é", Color.RED)),
            Map.of(new ShardId(1, radius), Set.of("a")),
            data.length == 0 ? null : data,
            offsets);
    assertThat(CODEC.decode(CODEC.encode(drawing))).usingRecursiveComparison().isEqualTo(drawing);
  }

  @Test
  void shouldKeepDocumentedEncoding() {
    assertThat(RecordCodec.of(Shape.class).encode(new Label("ab", Color.GREEN)))
        .containsExactly(4, 1, 2, 'a', 'b', 2);
  }

  @Test
  void shouldRejectEveryTruncation() {
    byte[] bytes =
        CODEC.encode(
            new Drawing(300, List.of(new Circle(7)), Map.of(), new byte[9], new long[] {1}));
    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> CODEC.decode(truncated)).isInstanceOf(DecodeException.class);
    }
  }

  @Test
  void shouldRejectCountThatInputCannotHold() {
    byte[] bytes =
        new WireWriter().writeVarint(1).writeUnsignedVarint(Integer.MAX_VALUE).toByteArray();
    assertThatThrownBy(() -> CODEC.decode(bytes))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("length=2147483647");
  }

  @Property(seed = "1")
  void shouldPredictVarintSize(@ForAll long value) {
    assertThat(new WireWriter().writeVarint(value).getSize())
        .isEqualTo(WireWriter.getVarintSize(value));
  }
}
