package io.onelog.cli.client;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Formats and parses sizes, durations and times for people. A null value formats as null. */
public final class Quantities {
  /** What the API uses for a limit that is switched off. */
  private static final long UNLIMITED = -1;

  private static final String UNLIMITED_TEXT = "unlimited";
  private static final List<String> BYTE_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB");
  private static final List<String> TIME_UNITS = List.of("ms", "s", "m", "h", "d");
  private static final long[] TIME_UNIT_MILLIS = {1, 1000, 60_000, 3_600_000, 86_400_000};
  private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,18}) ?([A-Za-z]*)");

  private Quantities() {}

  public static @Nullable String formatBytes(@Nullable Long bytes) {
    if (bytes == null) {
      return null;
    }
    if (bytes < 1024) {
      return bytes == UNLIMITED ? UNLIMITED_TEXT : bytes + " B";
    }
    int unit = Math.min((63 - Long.numberOfLeadingZeros(bytes)) / 10, BYTE_UNITS.size() - 1);
    return String.format(
        Locale.ROOT, "%.1f %s", (double) bytes / (1L << (10 * unit)), BYTE_UNITS.get(unit));
  }

  /** Returns the two greatest units, such as {@code 3h20m}. */
  public static @Nullable String formatDuration(@Nullable Long millis) {
    if (millis == null) {
      return null;
    }
    if (millis <= 0) {
      return millis == UNLIMITED ? UNLIMITED_TEXT : "0s";
    }
    int unit = TIME_UNITS.size() - 1;
    while (millis < TIME_UNIT_MILLIS[unit]) {
      unit--;
    }
    long remainder = unit < 2 ? 0 : millis % TIME_UNIT_MILLIS[unit] / TIME_UNIT_MILLIS[unit - 1];
    return millis / TIME_UNIT_MILLIS[unit]
        + TIME_UNITS.get(unit)
        + (remainder == 0 ? "" : remainder + TIME_UNITS.get(unit - 1));
  }

  /** Returns the time in UTC, with milliseconds. */
  public static @Nullable String formatTime(@Nullable Long epochMillis) {
    return epochMillis == null
        ? null
        : DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
            .format(Instant.ofEpochMilli(epochMillis).atOffset(ZoneOffset.UTC));
  }

  /** Parses {@code 500MiB} to bytes, and {@code unlimited} to -1. */
  public static final class BytesConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseQuantity(text, BYTE_UNITS, unit -> 1L << (10 * unit));
    }
  }

  /** Parses {@code 7d} to milliseconds, and {@code unlimited} to -1. */
  public static final class MillisConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseQuantity(text, TIME_UNITS, unit -> TIME_UNIT_MILLIS[unit]);
    }
  }

  /**
   * Parses an ISO 8601 time with its offset, or an age such as {@code 2h}, to epoch milliseconds.
   */
  public static final class TimeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (QUANTITY.matcher(text).matches()) {
        return System.currentTimeMillis() - new MillisConverter().convert(text);
      }
      try {
        return OffsetDateTime.parse(text).toInstant().toEpochMilli();
      } catch (DateTimeParseException | ArithmeticException _) {
        throw new TypeConversionException(
            "expected a time such as 2027-01-09T14:00Z or an age such as 2h, got '%s'"
                .formatted(text));
      }
    }
  }

  private static long parseQuantity(String text, List<String> units, IntToLongFunction scales) {
    if (text.equals(UNLIMITED_TEXT)) {
      return UNLIMITED;
    }
    Matcher matcher = QUANTITY.matcher(text);
    int unit = matcher.matches() ? units.indexOf(matcher.group(2)) : -1;
    if (unit < 0 || Long.parseLong(matcher.group(1)) > Long.MAX_VALUE / scales.applyAsLong(unit)) {
      throw new TypeConversionException(
          "expected 'unlimited' or an integer with a unit (%s), got '%s'"
              .formatted(String.join(", ", units), text));
    }
    return Long.parseLong(matcher.group(1)) * scales.applyAsLong(unit);
  }
}
