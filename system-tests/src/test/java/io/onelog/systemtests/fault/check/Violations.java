package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.History.Entry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The violations of each rule: their count and the first few. */
public final class Violations {
  private static final int MAX_EXAMPLES = 5;

  private final Map<Rule, Integer> counts = new EnumMap<>(Rule.class);
  private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);

  /** Records a violation of {@code rule} at {@code entry} unless {@code condition} holds. */
  void require(boolean condition, Rule rule, Entry entry, String format, Object... arguments) {
    if (!condition) {
      add(rule, entry, format.formatted(arguments));
    }
  }

  void add(Rule rule, Entry entry, String description) {
    if (counts.merge(rule, 1, Integer::sum) <= MAX_EXAMPLES) {
      examples.computeIfAbsent(rule, _ -> new ArrayList<>()).add(entry + ": " + description);
    }
  }

  public Set<Rule> getViolatedRules() {
    return counts.keySet();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    counts.forEach(
        (rule, count) -> {
          text.append("%s: %d violations%n".formatted(rule, count));
          examples.get(rule).forEach(example -> text.append("  %s%n".formatted(example)));
        });
    return text.toString();
  }
}
