package io.onelog.bench.compare;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * One system at one rate.
 *
 * @param system {@code onelog}, the name of a peer, or the path of a checkout, which contains a
 *     slash
 * @param options further options of {@code onelog bench local}
 */
public record ComparisonCase(
    String label, String system, String workload, long rate, List<String> options) {
  /** Parses {@code [LABEL=]SYSTEM WORKLOAD RATE[,RATE...] [OPTION...]} into one case per rate. */
  public static List<ComparisonCase> parse(String text, List<String> commonOptions) {
    if (!text.matches("([^ =]+=)?[^ =]+ +[a-z-]+ +[0-9]{1,9}(,[0-9]{1,9})*( .*)?")) {
      throw new IllegalArgumentException("case '" + text + "' is not 'SYSTEM WORKLOAD RATE'");
    }
    List<String> words = List.of(text.strip().split(" +", -1));
    List<String> names = List.of(words.getFirst().split("=", 2));
    List<String> options = Stream.concat(words.stream().skip(3), commonOptions.stream()).toList();
    return Arrays.stream(words.get(2).split(",", -1))
        .map(
            rate ->
                new ComparisonCase(
                    names.getFirst(), names.getLast(), words.get(1), Long.parseLong(rate), options))
        .toList();
  }

  boolean isOtherCheckout() {
    return system.contains("/");
  }

  boolean isPeer() {
    return !isOtherCheckout() && !system.equals("onelog");
  }

  String getFileName(int runNumber, String extension) {
    return "%s-%s-%d-%d.%s"
        .formatted(label.replace('/', '_'), workload, rate, runNumber, extension);
  }
}
