package io.onelog.session.server.routing;

import static io.onelog.metadata.TopicTemplate.isVariableLevel;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import io.onelog.session.server.protocol.Poll;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a topic filter can match records of one stream, and whether it names one key.
 *
 * <p>The catch-all stream holds the topics that no template took when they were published. It is
 * ruled out only by the template of a stream that is older than itself, since a younger stream's
 * topics may still lie unread in it.
 */
final class StreamMatcher {
  private final TopicTemplate template;
  private final List<String> levels;
  private final int keyLevelIndex;
  private final boolean partitionsByEdgeNode;
  private final List<StreamMatcher> olderStreams;
  private final int deletedBuiltInStreamCount;

  StreamMatcher(StreamInfo stream, ClusterMetadata metadata) {
    template = stream.config().template();
    levels = template.getLevels();
    keyLevelIndex = template.getKeyLevelIndex();
    partitionsByEdgeNode = stream.config().partitionsByEdgeNode();
    deletedBuiltInStreamCount = metadata.getDeletedBuiltInStreamIds().size();
    olderStreams =
        !template.isCatchAll()
            ? List.of()
            : metadata.getStreams().stream()
                .filter(
                    other ->
                        !other.isInternal()
                            && other.id() != stream.id()
                            && !StreamKind.isCreatedAfter(other.id(), stream.id()))
                .map(other -> new StreamMatcher(other, metadata))
                .toList();
  }

  static String[] splitLevels(String filter) {
    return filter.split("/", -1);
  }

  TopicTemplate getTemplate() {
    return template;
  }

  boolean partitionsByEdgeNode() {
    return partitionsByEdgeNode;
  }

  /** Returns whether both matchers, which are for one stream, give the same answers. */
  boolean isEquivalentTo(StreamMatcher other) {
    return olderStreams.size() == other.olderStreams.size();
  }

  /** Returns whether {@code reply} may have passed over topics that this matcher rules out. */
  boolean isOutdatedBy(Poll.Reply reply) {
    return template.isCatchAll() && reply.deletedBuiltInStreamCount() > deletedBuiltInStreamCount;
  }

  /** Returns whether some topic of the stream matches the filter with {@code filterLevels}. */
  boolean overlapsFilter(String[] filterLevels) {
    if (template.isCatchAll()) {
      return olderStreams.stream().noneMatch(older -> older.coversFilter(filterLevels));
    }
    if (template.beforeKey().startsWith("$") && isWildcard(filterLevels[0])) {
      return false;
    }
    for (int index = 0; index < filterLevels.length; index++) {
      String level = filterLevels[index];
      if (level.equals("#")) {
        return true;
      }
      if (index >= levels.size()) {
        return template.hasWildcard();
      }
      if (!isVariableLevel(levels.get(index))
          && !level.equals("+")
          && !level.equals(levels.get(index))) {
        return false;
      }
    }
    return filterLevels.length == levels.size();
  }

  /**
   * Returns the part of the topic that an overlapping filter fixes as the key, or null if it
   * matches more than one key.
   */
  @Nullable String findKeyText(String filter, String[] filterLevels) {
    if (template.isCatchAll()) {
      return filter.indexOf('+') >= 0 || filter.endsWith("#") ? null : filter;
    }
    return keyLevelIndex >= filterLevels.length || isWildcard(filterLevels[keyLevelIndex])
        ? null
        : filterLevels[keyLevelIndex];
  }

  /** Returns whether every topic that the filter matches belongs to this stream. */
  private boolean coversFilter(String[] filterLevels) {
    if (filterLevels.length < levels.size()) {
      return false;
    }
    for (int index = 0; index < levels.size(); index++) {
      String level = filterLevels[index];
      if (isVariableLevel(levels.get(index))
          ? level.equals("#")
          : !level.equals(levels.get(index))) {
        return false;
      }
    }
    return filterLevels.length == levels.size() || template.hasWildcard();
  }

  private static boolean isWildcard(String level) {
    return level.equals("+") || level.equals("#");
  }
}
