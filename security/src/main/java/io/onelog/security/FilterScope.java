package io.onelog.security;

import static io.onelog.metadata.TopicTemplate.isVariableLevel;

import io.onelog.metadata.TopicTemplate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stream that an MQTT topic filter reaches.
 *
 * @param keyLevel the key, or {@code +} for every key
 * @param containsFilter whether every topic that the filter matches belongs to the stream
 */
record FilterScope(String keyLevel, boolean containsFilter) {

  /** Returns null if no topic fits both {@code filterLevels} and {@code template}. */
  static @Nullable FilterScope find(List<String> filterLevels, TopicTemplate template) {
    String firstLevel = filterLevels.getFirst();
    if (template.equals(TopicTemplate.NONE)
        || (isWildcard(firstLevel) && template.beforeKey().startsWith("$"))) {
      return null;
    }
    List<String> templateLevels = template.getLevels();
    int keyIndex = template.getKeyLevelIndex();
    String keyLevel = "+";
    boolean containsFilter = true;
    for (int i = 0; i < templateLevels.size(); i++) {
      if (i == filterLevels.size()) {
        return null;
      }
      String level = filterLevels.get(i);
      if (level.equals("#")) {
        return new FilterScope(keyLevel, false);
      } else if (i == keyIndex) {
        keyLevel = level;
      } else if (level.equals("+")) {
        containsFilter &= isVariableLevel(templateLevels.get(i));
      } else if (!level.equals(templateLevels.get(i)) && !isVariableLevel(templateLevels.get(i))) {
        return null;
      }
    }
    if (template.hasWildcard() || filterLevels.size() == templateLevels.size()) {
      return new FilterScope(keyLevel, containsFilter);
    }
    // "a/#" also matches "a".
    return filterLevels.get(templateLevels.size()).equals("#")
        ? new FilterScope(keyLevel, false)
        : null;
  }

  private static boolean isWildcard(String level) {
    return level.equals("+") || level.equals("#");
  }
}
