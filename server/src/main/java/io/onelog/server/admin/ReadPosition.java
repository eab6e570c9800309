package io.onelog.server.admin;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a read of one shard starts or continues. It is the read's whole state, so any node can
 * serve it any number of times. In JSON it is a number, or during a search an opaque string.
 *
 * @param offset used if {@code search} is null. A negative value counts from the end: -1 is the end
 *     itself, and -2 is the last record.
 */
public record ReadPosition(long offset, @Nullable Search search) {
  private static final Pattern TOKEN = Pattern.compile("s([01])" + "\\.([0-9a-z]{1,13})".repeat(5));

  /** The fields of a suspended {@link TailOffsetSearch}. */
  public record Search(
      boolean hasOvershot,
      long remainingCount,
      long windowStartOffset,
      long windowEndOffset,
      long windowRecordCount,
      long nextOffset) {
    private boolean isConsistent() {
      return windowStartOffset <= nextOffset
          && nextOffset < windowEndOffset
          && windowRecordCount <= remainingCount;
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ReadPosition parseJsonValue(Object value) {
    return switch (value) {
      case Integer _, Long _ -> ofOffset(((Number) value).longValue());
      case String token when token.startsWith("s") -> parseToken(token);
      case String digits -> ofOffset(Long.parseLong(digits));
      default ->
          throw new IllegalArgumentException("an offset must be a 64-bit integer or a token");
    };
  }

  public static ReadPosition ofOffset(long offset) {
    return new ReadPosition(offset, null);
  }

  static ReadPosition ofSearch(Search search) {
    return new ReadPosition(0, search);
  }

  @JsonValue
  Object formatJsonValue() {
    if (search == null) {
      return offset;
    }
    return LongStream.of(
            search.remainingCount(),
            search.windowStartOffset(),
            search.windowEndOffset(),
            search.windowRecordCount(),
            search.nextOffset())
        .mapToObj(field -> Long.toString(field, Character.MAX_RADIX))
        .collect(Collectors.joining(".", search.hasOvershot() ? "s1." : "s0.", ""));
  }

  private static ReadPosition parseToken(String token) {
    Matcher matcher = TOKEN.matcher(token);
    if (matcher.matches()) {
      long[] fields =
          IntStream.rangeClosed(2, matcher.groupCount())
              .mapToLong(group -> Long.parseLong(matcher.group(group), Character.MAX_RADIX))
              .toArray();
      Search search =
          new Search(
              matcher.group(1).equals("1"), fields[0], fields[1], fields[2], fields[3], fields[4]);
      if (search.isConsistent()) {
        return ofSearch(search);
      }
    }
    throw new IllegalArgumentException("a string in offsets must be a token from next_offsets");
  }
}
