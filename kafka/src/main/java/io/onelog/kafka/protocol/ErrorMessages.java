package io.onelog.kafka.protocol;

import org.jspecify.annotations.Nullable;

/** Prepares error messages for responses. */
public final class ErrorMessages {
  private static final int MAX_LENGTH = 1_000;

  private ErrorMessages() {}

  /** Cuts {@code message}, which may quote the client's input, to fit a protocol string. */
  public static @Nullable String truncateMessage(@Nullable String message) {
    return message == null || message.length() <= MAX_LENGTH
        ? message
        : message.substring(0, MAX_LENGTH);
  }
}
