package io.onelog.bench.interference;

import java.util.Locale;

/** The values of {@code --interference}. */
public enum InterferenceKind {
  USER_PROPERTIES,
  RECORD_HEADERS;

  Interference createInterference() {
    return switch (this) {
      case USER_PROPERTIES -> new UserPropertiesInterference();
      case RECORD_HEADERS -> new RecordHeadersInterference();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
