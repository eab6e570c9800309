package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.DecodeException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class VersionedCodecTest {
  record OldItem(String name) {}

  record OldList(List<OldItem> items, int trailer) {}

  record NewItem(
      String name,
      @AddedIn(formatVersion = 2, defaultValue = -1) long limit,
      @AddedIn(formatVersion = 2) boolean isEnabled,
      @AddedIn(formatVersion = 2) Set<String> tags,
      @AddedIn(formatVersion = 2) @Nullable OldItem parent) {}

  record NewList(List<NewItem> items, int trailer) {}

  private final VersionedCodec<OldList> oldCodec = new VersionedCodec<>(OldList.class, 1);
  private final VersionedCodec<NewList> newCodec = new VersionedCodec<>(NewList.class, 1, 2);

  @Test
  void shouldDecodeAddedComponentsOfOlderVersionAsDefaults() {
    assertThat(newCodec.decode(oldCodec.encode(new OldList(List.of(new OldItem("a")), 7))))
        .isEqualTo(new NewList(List.of(new NewItem("a", -1, false, Set.of(), null)), 7));
  }

  @Test
  void shouldDecodeNewerVersionOnlyWithNewerCodec() {
    NewList expected =
        new NewList(List.of(new NewItem("a", 5, true, Set.of("t"), new OldItem("p"))), 7);
    byte[] bytes = newCodec.encode(expected);

    assertThat(newCodec.decode(bytes)).isEqualTo(expected);
    assertThatThrownBy(() -> oldCodec.decode(bytes)).isInstanceOf(DecodeException.class);
  }
}
