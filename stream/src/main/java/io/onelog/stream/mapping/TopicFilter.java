package io.onelog.stream.mapping;

import java.util.List;

/** The syntax and matching rules of MQTT topic filters (MQTT 5, section 4.7). */
public final class TopicFilter {
  private TopicFilter() {}

  /** Returns whether {@code filter} is not empty and has wildcards only where they may stand. */
  public static boolean isValid(String filter) {
    for (int i = 0; i < filter.length(); i++) {
      char next = filter.charAt(i);
      if (next != '+' && next != '#') {
        continue;
      }
      boolean startsLevel = i == 0 || filter.charAt(i - 1) == '/';
      boolean isLast = i == filter.length() - 1;
      if (!startsLevel || !(isLast || (next == '+' && filter.charAt(i + 1) == '/'))) {
        return false;
      }
    }
    return !filter.isEmpty();
  }

  /** Returns whether the valid {@code filter} matches {@code topic}. It allocates nothing. */
  public static boolean matches(String filter, String topic) {
    if (filter.equals(topic)) {
      return true;
    }
    if (topic.startsWith("$") && !filter.startsWith("$")) {
      return false;
    }
    int filterStart = 0;
    int topicStart = 0;
    while (filterStart <= filter.length()) {
      if (filter.startsWith("#", filterStart)) {
        return true;
      }
      if (topicStart > topic.length()) {
        return false;
      }
      int filterLevelLength = findLevelEnd(filter, filterStart) - filterStart;
      int topicLevelLength = findLevelEnd(topic, topicStart) - topicStart;
      if (!filter.startsWith("+", filterStart)
          && (filterLevelLength != topicLevelLength
              || !filter.regionMatches(filterStart, topic, topicStart, topicLevelLength))) {
        return false;
      }
      filterStart += filterLevelLength + 1;
      topicStart += topicLevelLength + 1;
    }
    return topicStart > topic.length();
  }

  /** Returns whether some topic may match both valid filters. It ignores the rule for {@code $}. */
  public static boolean mayOverlap(String first, String second) {
    String[] firstLevels = first.split("/", -1);
    String[] secondLevels = second.split("/", -1);
    int commonCount = Math.min(firstLevels.length, secondLevels.length);
    for (int index = 0; index < commonCount; index++) {
      List<String> levels = List.of(firstLevels[index], secondLevels[index]);
      if (levels.contains("#")) {
        return true;
      }
      if (!levels.contains("+") && !firstLevels[index].equals(secondLevels[index])) {
        return false;
      }
    }
    String[] longer = firstLevels.length > commonCount ? firstLevels : secondLevels;
    return longer.length == commonCount || longer[commonCount].equals("#");
  }

  /** Returns true only if {@code outer} matches every topic that {@code inner} matches. */
  public static boolean includesFilter(String outer, String inner) {
    if (inner.startsWith("$") && !outer.startsWith("$")) {
      return false;
    }
    String[] outerLevels = outer.split("/", -1);
    String[] innerLevels = inner.split("/", -1);
    for (int index = 0; index < outerLevels.length; index++) {
      String level = outerLevels[index];
      if (level.equals("#")) {
        return true;
      }
      if (index == innerLevels.length
          || innerLevels[index].equals("#")
          || !(level.equals("+") || level.equals(innerLevels[index]))) {
        return false;
      }
    }
    return outerLevels.length == innerLevels.length;
  }

  /** Returns the text with which every topic that matches the valid {@code filter} starts. */
  public static String getLiteralPrefix(String filter) {
    int singleLevelIndex = filter.indexOf('+');
    if (singleLevelIndex >= 0) {
      return filter.substring(0, singleLevelIndex);
    }
    // "a/#" also matches "a".
    return filter.endsWith("#") ? filter.substring(0, Math.max(0, filter.length() - 2)) : filter;
  }

  private static int findLevelEnd(String text, int start) {
    int separator = text.indexOf('/', start);
    return separator < 0 ? text.length() : separator;
  }
}
