package io.onelog.kafka.protocol;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;

/** Refuses a client's regular expression that is malformed, or too costly to compile. */
public final class RegexCheck {
  private static final int MAX_REGEX_LENGTH = 4_096;

  /** Counted repetitions are compiled into copies, so nested ones multiply the memory. */
  private static final long MAX_EXPANDED_REGEX_LENGTH = 8_192;

  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d+,)?(\\d{1,9}),?\\}");

  /** After one of these, a repetition may apply to more than one character. */
  private static final List<String> OPERAND_ENDS = List.of(")", "}", "?", "*", "+", "\\E");

  private RegexCheck() {}

  public static boolean isValidRegex(String regex) {
    if (regex.length() > MAX_REGEX_LENGTH || isExpansionTooLong(regex)) {
      return false;
    }
    try {
      Pattern.compile(regex);
      return true;
    } catch (PatternSyntaxException _) {
      return false;
    }
  }

  /** Assumes that each repeated group spans the whole of {@code regex}, which needs no parser. */
  private static boolean isExpansionTooLong(String regex) {
    long length = regex.length();
    long copyCount = 1;
    for (var matcher = REPETITION.matcher(regex); matcher.find(); ) {
      long count = Math.max(1, Long.parseLong(matcher.group(1)));
      String prefix = regex.substring(0, matcher.start());
      if (OPERAND_ENDS.stream().anyMatch(prefix::endsWith)) {
        copyCount *= count;
      } else {
        length += count;
      }
      if (length * copyCount > MAX_EXPANDED_REGEX_LENGTH) {
        return true;
      }
    }
    return false;
  }
}
