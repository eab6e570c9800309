package io.onelog.core.codec;

import static io.onelog.core.codec.ClusterVersion.V1;
import static io.onelog.core.codec.ClusterVersion.V2;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ClusterVersionTest {
  private static final FormatHeader HEADER = new FormatHeader(3, 4);

  enum Color {
    RED,
    @Since(V2)
    GREEN
  }

  sealed interface Change {}

  @TypeId(1)
  record Paint(
      long id,
      @Since(V2) long width,
      Color color,
      @Since(V2) @Nullable String label,
      @Since(V2) List<Integer> tags)
      implements Change {}

  @Since(V2)
  @TypeId(2)
  record Erase(long id) implements Change {}

  /** {@link Change} as a build of version 1 declares it. */
  sealed interface OldChange {}

  @TypeId(1)
  record OldPaint(long id, Color color) implements OldChange {}

  static Stream<Arguments> listNewValues() {
    return Stream.of(
        Arguments.of(new Paint(7, 5, Color.RED, null, List.of()), "Paint.width"),
        Arguments.of(new Paint(7, 0, Color.RED, "", List.of()), "Paint.label"),
        Arguments.of(new Paint(7, 0, Color.RED, null, List.of(0)), "Paint.tags"),
        Arguments.of(new Paint(7, 0, Color.GREEN, null, List.of()), "GREEN"),
        Arguments.of(new Erase(7), "Erase"));
  }

  @Test
  void shouldWriteAndReadBytesOfOlderBuild() {
    Paint paint = new Paint(7, 0, Color.RED, null, List.of());
    WireWriter expected = new WireWriter().writeByte(4);
    RecordCodec.of(OldChange.class).write(expected, new OldPaint(7, Color.RED));

    assertThat(encodeChange(paint, V1)).isEqualTo(expected.toByteArray());
    assertThat(decodeChange(expected.toByteArray(), new VersionGate())).isEqualTo(paint);
  }

  @ParameterizedTest
  @MethodSource("listNewValues")
  void shouldWriteNewValueOnlyInItsVersion(Change change, String name) {
    assertThatThrownBy(() -> encodeChange(change, V1))
        .isInstanceOf(InactiveVersionException.class)
        .hasMessageStartingWith(name + " needs cluster version 2, and the cluster is at version 1");
    assertThat(decodeChange(encodeChange(change, V2), new VersionGate())).isEqualTo(change);
  }

  @Test
  void shouldNameVersionsOfDataThatBuildCannotDecode() {
    byte[] bytes = encodeChange(new Erase(7), V2);

    assertThatThrownBy(() -> decodeChange(bytes, new VersionGate("old", V1)))
        .isInstanceOf(DecodeException.class)
        .hasMessage("the data has cluster version 2, and this build supports versions up to 1");
  }

  @Test
  void shouldRefuseNewTypeInDataOfOlderVersion() {
    byte[] bytes = encodeChange(new Erase(7), V2);
    bytes[0] = 4;

    assertThatThrownBy(() -> decodeChange(bytes, new VersionGate()))
        .isInstanceOf(DecodeException.class);
  }

  @Test
  void shouldActivateVersionOfDecodedDataOnlyIfItIsPrepared() {
    VersionGate gate = new VersionGate();
    gate.acceptVersion(2);
    assertThat(gate.getActiveVersion()).isEqualTo(V1);

    gate.markPrepared(V2);
    assertThat(gate.getActiveVersion()).isEqualTo(V1);

    gate.acceptVersion(2);
    gate.acceptVersion(1);
    assertThat(gate.getActiveVersion()).isEqualTo(V2);
  }

  private static byte[] encodeChange(Change change, ClusterVersion version) {
    WireWriter writer = HEADER.write(new WireWriter(), version);
    RecordCodec.of(Change.class).write(writer, change);
    return writer.toByteArray();
  }

  private static Change decodeChange(byte[] bytes, VersionGate gate) {
    return RecordCodec.of(Change.class).read(HEADER.read(new WireReader(bytes), gate));
  }
}
