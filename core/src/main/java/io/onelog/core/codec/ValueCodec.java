package io.onelog.core.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encoder and decoder of one component type. */
record ValueCodec(BiConsumer<WireWriter, Object> encoder, Function<WireReader, Object> decoder) {
  static <T> ValueCodec of(
      Class<T> type, BiConsumer<WireWriter, T> encoder, Function<WireReader, Object> decoder) {
    return new ValueCodec((writer, value) -> encoder.accept(writer, type.cast(value)), decoder);
  }
}
