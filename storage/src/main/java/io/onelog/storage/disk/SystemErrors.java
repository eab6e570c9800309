package io.onelog.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.onelog.core.os.NativeFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;

/** Recognizes error numbers, which Java exposes only as the C library's translatable messages. */
final class SystemErrors {
  private static final int LC_MESSAGES = 5;

  private SystemErrors() {}

  /**
   * Selects the C locale for this process's messages, in which glibc ignores {@code LANGUAGE} too.
   * The other methods recognize only failures that occur afterwards.
   */
  static void disableTranslation() {
    try (Arena arena = Arena.ofConfined()) {
      new NativeFunction("setlocale", List.of(JAVA_INT, ADDRESS))
          .call(LC_MESSAGES, arena.allocateFrom("C"));
    }
  }

  /** Returns whether {@code failure} is {@code ENOSPC} or {@code EDQUOT}. */
  static boolean isOutOfSpace(IOException failure) {
    return hasMessage(failure, "No space left on device") || hasMessage(failure, "quota exceeded");
  }

  /** Returns whether {@code failure} is {@code EMFILE} or {@code ENFILE}. */
  static boolean isOutOfDescriptors(IOException failure) {
    return hasMessage(failure, "Too many open files");
  }

  private static boolean hasMessage(IOException failure, String text) {
    return String.valueOf(failure.getMessage()).contains(text);
  }
}
