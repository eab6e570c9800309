package io.onelog.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The mapping between a stream's record keys and MQTT topics, such as {@code
 * devices/{key}/readings/#}: literal levels, {@code +} levels, exactly one {@code {key}} level, and
 * optionally a final {@code #}. The template {@code #} alone is {@link #CATCH_ALL}, whose key is
 * the whole topic.
 *
 * @param beforeKey the text before {@code {key}}: empty, or ending in a slash
 * @param afterKey the text after {@code {key}}: empty, or starting with a slash
 * @param hasWildcard whether further levels may follow {@code afterKey}
 * @param isCatchAll whether this is {@link #CATCH_ALL}
 */
public record TopicTemplate(
    String beforeKey, String afterKey, boolean hasWildcard, boolean isCatchAll) {

  /** Takes every topic that no other template matches. */
  public static final TopicTemplate CATCH_ALL = new TopicTemplate("", "", false, true);

  /**
   * Gives a stream no MQTT topics. No topic or filter may hold U+0000, and no wildcard matches a
   * first level that starts with $.
   */
  public static final TopicTemplate NONE = new TopicTemplate("$\0/", "", false, false);

  private static final String NONE_TEXT = "none";
  private static final String KEY = "{key}";
  private static final String WILDCARD_SUFFIX = "/#";
  private static final String ANY_LEVEL = "+";
  private static final int MAX_LENGTH = 1024;
  private static final Pattern ANY_LEVEL_PATTERN = Pattern.compile("(?<![^/])\\+(?![^/])");
  private static final Pattern RESERVED_CHARACTER =
      Pattern.compile("[+#{}\\p{Cc}\\p{IsNoncharacter_Code_Point}]");

  /**
   * The variable parts of a topic.
   *
   * @param key the level at {@code {key}}, not decoded
   * @param suffix the levels at each {@code +} and then those under {@code #}, joined by slashes;
   *     null if there are none
   */
  public record Match(String key, @Nullable String suffix) {}

  /**
   * Parses a template.
   *
   * @throws IllegalArgumentException if {@code text} is not a valid template
   */
  public static TopicTemplate parse(String text) {
    if (text.equals("#")) {
      return CATCH_ALL;
    }
    if (text.equals(NONE_TEXT)) {
      return NONE;
    }
    if (text.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "template length " + text.length() + " exceeds " + MAX_LENGTH);
    }
    boolean hasWildcard = text.endsWith(WILDCARD_SUFFIX);
    String levels =
        hasWildcard ? text.substring(0, text.length() - WILDCARD_SUFFIX.length()) : text;
    int keyIndex = ("/" + levels + "/").indexOf("/" + KEY + "/");
    if (keyIndex < 0) {
      throw new IllegalArgumentException("template '" + text + "' has no {key} level");
    }
    String beforeKey = levels.substring(0, keyIndex);
    String afterKey = levels.substring(keyIndex + KEY.length());
    String literalText = ANY_LEVEL_PATTERN.matcher(beforeKey + afterKey).replaceAll("");
    if (RESERVED_CHARACTER.matcher(literalText).find()) {
      throw new IllegalArgumentException(
          "template '"
              + text
              + "' may hold only literal levels, + levels, one {key} and a final #");
    }
    return new TopicTemplate(beforeKey, afterKey, hasWildcard, false);
  }

  /** Returns {@code $streams/NAME/{key}/#}. */
  public static TopicTemplate createDefault(String streamName) {
    return new TopicTemplate("$streams/" + streamName + "/", "", true, false);
  }

  /** Returns whether {@code topic} fits this template. Does not allocate. */
  public boolean matches(String topic) {
    if (isCatchAll) {
      return true;
    }
    int keyStart = findKeyStart(topic);
    int literalEnd =
        keyStart < 0 ? -1 : matchPattern(afterKey, topic, findLevelEnd(topic, keyStart));
    return literalEnd >= 0
        && (literalEnd == topic.length() || (hasWildcard && topic.charAt(literalEnd) == '/'));
  }

  /** Returns the variable parts of {@code topic}, or null if it does not fit this template. */
  public @Nullable Match match(String topic) {
    if (isCatchAll) {
      return new Match(topic, null);
    }
    if (!matches(topic)) {
      return null;
    }
    int keyStart = findKeyStart(topic);
    int keyEnd = findLevelEnd(topic, keyStart);
    int literalEnd = matchPattern(afterKey, topic, keyEnd);
    List<String> suffixParts = new ArrayList<>();
    if (hasLevelWildcard()) {
      List<String> levels = getLevels();
      String[] topicLevels = topic.split("/", -1);
      for (int index = 0; index < levels.size(); index++) {
        if (levels.get(index).equals(ANY_LEVEL)) {
          suffixParts.add(topicLevels[index]);
        }
      }
    }
    if (literalEnd < topic.length()) {
      suffixParts.add(topic.substring(literalEnd + 1));
    }
    return new Match(
        topic.substring(keyStart, keyEnd),
        suffixParts.isEmpty() ? null : String.join("/", suffixParts));
  }

  /**
   * The inverse of {@link #match}. A {@code +} for which {@code suffix} has no level is empty, and
   * further levels are ignored if the template has no {@code #}.
   */
  public String formatTopic(String key, @Nullable String suffix) {
    if (!hasLevelWildcard()) {
      String topic = beforeKey + key + afterKey;
      return hasWildcard && suffix != null ? topic + "/" + suffix : topic;
    }
    String values = suffix == null ? "" : suffix;
    StringJoiner topic = new StringJoiner("/");
    int valueStart = 0;
    for (String level : getLevels()) {
      if (!level.equals(ANY_LEVEL)) {
        topic.add(level.equals(KEY) ? key : level);
      } else if (valueStart > values.length()) {
        topic.add("");
      } else {
        int valueEnd = findLevelEnd(values, valueStart);
        topic.add(values.substring(valueStart, valueEnd));
        valueStart = valueEnd + 1;
      }
    }
    if (hasWildcard && valueStart <= values.length()) {
      topic.add(values.substring(valueStart));
    }
    return topic.toString();
  }

  /** Returns the levels before any {@code #}, with "{key}" for the key level. */
  public List<String> getLevels() {
    return List.of((beforeKey + KEY + afterKey).split("/", -1));
  }

  /** Returns whether {@code level}, an element of {@link #getLevels}, matches any text. */
  public static boolean isVariableLevel(String level) {
    return level.equals(KEY) || level.equals(ANY_LEVEL);
  }

  /** Returns whether the template has a {@code +} level. */
  public boolean hasLevelWildcard() {
    return beforeKey.contains(ANY_LEVEL) || afterKey.contains(ANY_LEVEL);
  }

  /** Returns whether one key can have several topics. */
  public boolean hasTopicsUnderKey() {
    return hasWildcard || hasLevelWildcard();
  }

  public int countLevelWildcards() {
    return Collections.frequency(getLevels(), ANY_LEVEL);
  }

  /** Returns the text before the first variable level, with which every matching topic starts. */
  public String getLiteralPrefix() {
    int wildcardIndex = beforeKey.indexOf(ANY_LEVEL);
    return wildcardIndex < 0 ? beforeKey : beforeKey.substring(0, wildcardIndex);
  }

  /** Returns the index of the key level in {@code topic}, or -1 if {@code beforeKey} differs. */
  public int findKeyStart(String topic) {
    return matchPattern(beforeKey, topic, 0);
  }

  /** Returns the {@link Match#key} of {@code topic}, which must fit this template. */
  public String getKeyText(String topic) {
    if (isCatchAll) {
      return topic;
    }
    int keyStart = findKeyStart(topic);
    return topic.substring(keyStart, findLevelEnd(topic, keyStart));
  }

  /** Returns whether two topics that fit this template have the same key level. */
  public boolean haveSameKey(String topic, String otherTopic) {
    int start = findKeyStart(topic);
    int otherStart = findKeyStart(otherTopic);
    int length = findLevelEnd(topic, start) - start;
    return length == findLevelEnd(otherTopic, otherStart) - otherStart
        && topic.regionMatches(start, otherTopic, otherStart, length);
  }

  /** Returns the zero-based index of the {@code {key}} level; 0 for {@link #CATCH_ALL}. */
  public int getKeyLevelIndex() {
    return (int) beforeKey.chars().filter(character -> character == '/').count();
  }

  /**
   * Returns whether some topic would belong to both templates. {@link #CATCH_ALL} overlaps only
   * itself, because it yields to every other template.
   */
  public boolean overlaps(TopicTemplate other) {
    if (equals(NONE) || other.equals(NONE)) {
      return false;
    }
    if (isCatchAll || other.isCatchAll) {
      return isCatchAll && other.isCatchAll;
    }
    // A new template may be compared with thousands of others, so the usual cases split no levels.
    if (hasMismatch(getLiteralPrefix(), other.getLiteralPrefix())
        || (beforeKey.equals(other.beforeKey)
            && !hasLevelWildcard()
            && !other.hasLevelWildcard()
            && hasMismatch(afterKey, other.afterKey))) {
      return false;
    }
    List<String> levels = getLevels();
    List<String> otherLevels = other.getLevels();
    for (int i = 0; i < Math.min(levels.size(), otherLevels.size()); i++) {
      if (!levels.get(i).equals(otherLevels.get(i))
          && !isVariableLevel(levels.get(i))
          && !isVariableLevel(otherLevels.get(i))) {
        return false;
      }
    }
    return levels.size() == otherLevels.size()
        || (levels.size() < otherLevels.size() ? hasWildcard : other.hasWildcard);
  }

  /** Returns the text that {@link #parse} accepts. */
  @Override
  public String toString() {
    if (equals(NONE)) {
      return NONE_TEXT;
    }
    return isCatchAll ? "#" : beforeKey + KEY + afterKey + (hasWildcard ? WILDCARD_SUFFIX : "");
  }

  private static boolean hasMismatch(String first, String second) {
    return !first.startsWith(second) && !second.startsWith(first);
  }

  /**
   * Returns the end of {@code pattern} in {@code topic} from {@code start}, or -1 if it differs.
   */
  private static int matchPattern(String pattern, String topic, int start) {
    int topicIndex = start;
    for (int index = 0; index < pattern.length(); index++) {
      char expected = pattern.charAt(index);
      if (expected == '+') {
        topicIndex = findLevelEnd(topic, topicIndex);
      } else if (topicIndex == topic.length() || topic.charAt(topicIndex++) != expected) {
        return -1;
      }
    }
    return topicIndex;
  }

  private static int findLevelEnd(String topic, int levelStart) {
    int slashIndex = topic.indexOf('/', levelStart);
    return slashIndex < 0 ? topic.length() : slashIndex;
  }
}
