package io.onelog.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.ShardId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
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

  private record Scalars(
      boolean flag,
      byte level,
      short port,
      double ratio,
      UUID id,
      ByteBuffer payload,
      int[] indexes,
      @Nullable Long limit,
      List<Short> ports,
      Map<Byte, Boolean> flagsByLevel) {}

  private record Extended(
      @AddedIn(formatVersion = 2, defaultValue = -7) int count,
      @AddedIn(formatVersion = 2) @Nullable Circle circle,
      String name,
      @AddedIn(formatVersion = 3) List<String> tags) {}

  private record Positive(int value) {
    Positive {
      if (value <= 0) {
        throw new IllegalArgumentException("value=" + value + " is not positive");
      }
    }
  }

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
  void shouldKeepEncodingOfScalars() {
    RecordCodec<Scalars> codec = RecordCodec.of(Scalars.class);
    Scalars scalars =
        new Scalars(
            true,
            (byte) -2,
            (short) -300,
            1.5,
            new UUID(1, 2),
            ByteBuffer.wrap(new byte[] {9}),
            new int[] {-1, 64},
            5L,
            List.of((short) 3),
            Map.of((byte) 4, false));
    String expectedHex =
        "01fed7043ff800000000000000000000000000010000000000000002010902018001010a0106010400";

    assertThat(HexFormat.of().formatHex(codec.encode(scalars))).isEqualTo(expectedHex);
    assertThat(codec.decode(HexFormat.of().parseHex(expectedHex)))
        .usingRecursiveComparison()
        .isEqualTo(scalars);
  }

  @Test
  void shouldUseDefaultsForComponentsThatFormatVersionLacks() {
    WireReader reader = new WireReader(new WireWriter().writeString("a").getView());
    reader.setFormatVersion(1);

    assertThat(RecordCodec.of(Extended.class).read(reader))
        .isEqualTo(new Extended(-7, null, "a", List.of()));
  }

  @Test
  void shouldDecodeSlicesAndDirectBuffers() {
    RecordCodec<Shape> codec = RecordCodec.of(Shape.class);
    Label label = new Label("é", Color.RED);
    byte[] bytes = codec.encode(label);

    for (ByteBuffer buffer : List.of(ByteBuffer.allocate(32), ByteBuffer.allocateDirect(32))) {
      assertThat(codec.decode(buffer.put(5, bytes).slice(5, bytes.length))).isEqualTo(label);
    }
  }

  @Test
  void shouldRejectComponentsThatConstructorRejects() {
    assertThatThrownBy(() -> RecordCodec.of(Positive.class).decode(new byte[] {0}))
        .isInstanceOf(DecodeException.class)
        .hasRootCauseMessage("value=0 is not positive");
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
