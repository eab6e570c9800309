package io.onelog.session;

import io.onelog.stream.mapping.TopicFilter;

/** The syntax of a shared subscription: {@code $share/NAME/FILTER}. */
public final class SharedFilter {
  /** Starts the client id of a group's queue. No MQTT string may contain U+0000. */
  public static final String GROUP_ID_PREFIX = "\0";

  private static final String PREFIX = "$share/";

  private SharedFilter() {}

  public static boolean isShared(String filter) {
    return filter.startsWith(PREFIX);
  }

  /** Returns whether {@code sharedFilter} has a name without wildcards, and a topic filter. */
  public static boolean isValid(String sharedFilter) {
    int nameEnd = sharedFilter.indexOf('/', PREFIX.length());
    return nameEnd > PREFIX.length()
        && sharedFilter.lastIndexOf('+', nameEnd) < 0
        && sharedFilter.lastIndexOf('#', nameEnd) < 0
        && TopicFilter.isValid(getTopicFilter(sharedFilter));
  }

  /**
   * Returns the filter that topics are matched against: all of {@code filter} unless it is shared.
   */
  public static String getTopicFilter(String filter) {
    return isShared(filter) ? filter.substring(filter.indexOf('/', PREFIX.length()) + 1) : filter;
  }

  /** Returns the client id of the group's queue, which decides its session shard. */
  public static String getGroupId(String sharedFilter) {
    return GROUP_ID_PREFIX + sharedFilter;
  }
}
