package io.onelog.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.onelog.core.os.NativeFunction;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;

/** Linux's {@code fallocate}, which the JDK does not expose. */
final class Fallocate {
  private static final int O_WRONLY = 1;
  private static final NativeFunction OPEN = new NativeFunction("open", List.of(ADDRESS, JAVA_INT));
  private static final NativeFunction FALLOCATE =
      new NativeFunction("fallocate", List.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final NativeFunction CLOSE = new NativeFunction("close", List.of(JAVA_INT));

  private Fallocate() {}

  /** Returns whether the first {@code size} bytes of {@code path} now have blocks reserved. */
  static boolean tryAllocate(Path path, long size) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = OPEN.call(arena.allocateFrom(path.toString()), O_WRONLY);
      if (descriptor < 0) {
        return false;
      }
      int result = FALLOCATE.call(descriptor, 0, 0L, size);
      return CLOSE.call(descriptor) == 0 && result == 0;
    }
  }
}
