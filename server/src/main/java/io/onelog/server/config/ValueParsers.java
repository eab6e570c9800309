package io.onelog.server.config;

import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Parsers of setting values. Each throws {@link IllegalArgumentException} saying what it expects.
 */
final class ValueParsers {
  private static final Pattern QUANTITY = Pattern.compile("(-?[0-9]{1,18}) *([A-Za-z]*)");
  private static final Map<String, Long> SIZE_UNITS =
      Map.of("", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);
  private static final Map<String, ChronoUnit> TIME_UNITS =
      Map.of(
          "us",
          ChronoUnit.MICROS,
          "ms",
          ChronoUnit.MILLIS,
          "s",
          ChronoUnit.SECONDS,
          "m",
          ChronoUnit.MINUTES,
          "h",
          ChronoUnit.HOURS,
          "d",
          ChronoUnit.DAYS);

  private ValueParsers() {}

  static long parseLong(String text) {
    Matcher quantity = QUANTITY.matcher(text);
    Long unit = quantity.matches() ? SIZE_UNITS.get(quantity.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException(
          "expected an integer, optionally with KiB, MiB, GiB or TiB");
    }
    return Math.multiplyExact(Long.parseLong(quantity.group(1)), (long) unit);
  }

  static Function<String, Integer> createIntParser(int min, int max) {
    return text -> {
      long value = parseLong(text);
      if (value < min || value > max) {
        throw new IllegalArgumentException("expected an integer from " + min + " to " + max);
      }
      return (int) value;
    };
  }

  static Duration parseDuration(String text) {
    Matcher quantity = QUANTITY.matcher(text);
    ChronoUnit unit =
        quantity.matches() && !text.startsWith("-") ? TIME_UNITS.get(quantity.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException("expected a duration in us, ms, s, m, h or d, such as 7d");
    }
    return Duration.of(Long.parseLong(quantity.group(1)), unit);
  }

  /** Relative paths start at {@code baseDirectory}, which a blank one would silently name. */
  static Function<String, Path> createPathParser(Path baseDirectory) {
    return text -> {
      if (text.isBlank()) {
        throw new IllegalArgumentException(
            "expected a path; \".\" is the directory of the configuration file");
      }
      return baseDirectory.resolve(text);
    };
  }

  static boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  static <E extends Enum<E>> E parseEnum(Class<E> type, String text) {
    List<String> names =
        Stream.of(type.getEnumConstants())
            .map(constant -> constant.name().toLowerCase(Locale.ROOT))
            .toList();
    if (!names.contains(text)) {
      throw new IllegalArgumentException("expected one of " + String.join(", ", names));
    }
    return type.getEnumConstants()[names.indexOf(text)];
  }

  static <T> List<T> parseList(String text, Function<String, T> elementParser) {
    return Stream.of(text.split(",", -1)).map(String::strip).map(elementParser).toList();
  }
}
