package io.onelog.metadata;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The mapping between a stream's record keys and MQTT topics, such as {@code
 * devices/{key}/readings/#}: literal levels, exactly one {@code {key}} level, and optionally a
 * final {@code #}. The template {@code #} alone is {@link #CATCH_ALL}, whose key is the whole
 * topic.
 *
 * @param beforeKey the text before {@code {key}}: empty, or ending in a slash
 * @param afterKey the literal text after {@code {key}}: empty, or starting with a slash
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
  private static final int MAX_LENGTH = 1024;
  private static final Pattern RESERVED_CHARACTER =
      Pattern.compile("[+#{}\\p{Cc}\\p{IsNoncharacter_Code_Point}]");

  /**
   * The variable parts of a topic.
   *
   * @param key the level at {@code {key}}, not decoded
   * @param suffix the levels under {@code #} without the leading slash; null if there are none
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
    if (RESERVED_CHARACTER.matcher(beforeKey + afterKey).find()) {
      throw new IllegalArgumentException(
          "template '" + text + "' may hold only literal levels, one {key} and a final #");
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
    if (!topic.startsWith(beforeKey)) {
      return false;
    }
    int keyEnd = findKeyEnd(topic);
    int literalEnd = keyEnd + afterKey.length();
    return topic.startsWith(afterKey, keyEnd)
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
    int keyEnd = findKeyEnd(topic);
    int literalEnd = keyEnd + afterKey.length();
    return new Match(
        topic.substring(beforeKey.length(), keyEnd),
        literalEnd == topic.length() ? null : topic.substring(literalEnd + 1));
  }

  /** The inverse of {@link #match}. Ignores {@code suffix} if the template has no wildcard. */
  public String formatTopic(String key, @Nullable String suffix) {
    String topic = beforeKey + key + afterKey;
    return hasWildcard && suffix != null ? topic + "/" + suffix : topic;
  }

  /** Returns the levels before any {@code #}, with "{key}" for the key level. */
  public List<String> getLevels() {
    return List.of(formatTopic(KEY, null).split("/", -1));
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
    if (hasMismatch(beforeKey, other.beforeKey)
        || (beforeKey.equals(other.beforeKey) && hasMismatch(afterKey, other.afterKey))) {
      return false;
    }
    List<String> levels = getLevels();
    List<String> otherLevels = other.getLevels();
    for (int i = 0; i < Math.min(levels.size(), otherLevels.size()); i++) {
      if (!levels.get(i).equals(otherLevels.get(i))
          && !levels.get(i).equals(KEY)
          && !otherLevels.get(i).equals(KEY)) {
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
    return isCatchAll ? "#" : formatTopic(KEY, "#");
  }

  private static boolean hasMismatch(String first, String second) {
    return !first.startsWith(second) && !second.startsWith(first);
  }

  private int findKeyEnd(String topic) {
    int slashIndex = topic.indexOf('/', beforeKey.length());
    return slashIndex < 0 ? topic.length() : slashIndex;
  }
}
