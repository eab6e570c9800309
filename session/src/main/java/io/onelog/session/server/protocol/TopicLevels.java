package io.onelog.session.server.protocol;

/**
 * Hashes some leading levels of a topic, so that a {@link KeyFilter} can select the records of a
 * filter that matches several keys. Bit {@code n} of a level mask stands for level {@code n}.
 */
public final class TopicLevels {
  /** Bounds the number of masks, each of which has its own scans and cached hashes. */
  private static final int MAX_LEVEL_COUNT = 4;

  private TopicLevels() {}

  /** Returns the mask of the leading {@code filterLevels} that are no wildcards. */
  public static int computeLiteralMask(String[] filterLevels) {
    int levelMask = 0;
    for (int index = 0; index < Math.min(filterLevels.length, MAX_LEVEL_COUNT); index++) {
      if (!filterLevels[index].equals("+") && !filterLevels[index].equals("#")) {
        levelMask |= 1 << index;
      }
    }
    return levelMask;
  }

  /**
   * Returns a hash that is not negative. It is equal for a filter and the topics that it matches,
   * if the filter has no wildcard in {@code levelMask}.
   */
  public static int hashLevels(String topic, int levelMask) {
    long hash = 0;
    int remainingMask = levelMask;
    for (int index = 0; index < topic.length() && remainingMask != 0; index++) {
      char character = topic.charAt(index);
      if (character == '/') {
        remainingMask >>>= 1;
      }
      if ((remainingMask & 1) != 0) {
        hash = (hash + character + 1) * 0x9E37_79B9_7F4A_7C15L;
      }
    }
    return (int) (hash >>> (Integer.SIZE + 1));
  }
}
