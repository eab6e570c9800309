package io.onelog.metadata.state;

import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * The end offsets of deleted streams that consumer groups have read, by name. A later stream of
 * that name continues them. A name is kept until the last of those groups is removed.
 */
final class DeletedTopics {
  /** Bounds the sum of {@link Topic#countItems}. Beyond it, the oldest deletions are forgotten. */
  static final int MAX_ITEM_COUNT = 100_000;

  /** A name with its table entry takes about as much heap as this many offsets. */
  private static final int ITEMS_PER_NAME = 10;

  /** In the order of their last deletion. */
  private final SequencedMap<String, Topic> topicsByName = new LinkedHashMap<>();

  private int itemCount;

  /**
   * One name.
   *
   * @param endOffsets by partition, over all deleted streams of this name
   * @param groupIds the groups that may have a position in one of them
   */
  record Topic(String name, List<BaseOffset> endOffsets, Set<String> groupIds) {
    int countItems() {
      return ITEMS_PER_NAME + endOffsets.size() + groupIds.size();
    }
  }

  /** Returns a copy that later changes do not affect. */
  List<Topic> listTopics() {
    return topicsByName.values().stream()
        .map(topic -> new Topic(topic.name(), topic.endOffsets(), new TreeSet<>(topic.groupIds())))
        .toList();
  }

  /** Adds {@code topic} as the latest deletion, in place of an earlier one of its name. */
  void addTopic(Topic topic) {
    removeName(topic.name());
    topicsByName.put(
        topic.name(),
        new Topic(topic.name(), List.copyOf(topic.endOffsets()), new TreeSet<>(topic.groupIds())));
    itemCount += topic.countItems();
    while (itemCount > MAX_ITEM_COUNT) {
      removeName(topicsByName.firstEntry().getKey());
    }
  }

  /**
   * Returns the base offsets for the first {@code shardCount} shards of a stream called {@code
   * name}.
   */
  List<BaseOffset> listEndOffsets(String name, int shardCount) {
    Topic topic = topicsByName.get(name);
    return topic == null ? List.of() : topic.endOffsets().stream().limit(shardCount).toList();
  }

  /** Records the deletion of {@code stream}, and returns whether its end offsets are needed. */
  boolean recordDeletion(StreamInfo stream, List<String> readerGroupIds) {
    Topic previous =
        topicsByName.getOrDefault(stream.name(), new Topic(stream.name(), List.of(), Set.of()));
    Set<String> groupIds = new TreeSet<>(previous.groupIds());
    groupIds.addAll(readerGroupIds);
    if (groupIds.isEmpty()) {
      return false;
    }
    List<BaseOffset> endOffsets = new ArrayList<>();
    for (int index = 0; index < stream.getShardCount(); index++) {
      // A shard whose own base is pending has no record, and ends where its predecessor does.
      BaseOffset base = stream.getBaseOffset(index);
      endOffsets.add(base.isPending() ? base : new BaseOffset(base.offset(), stream.id()));
    }
    previous.endOffsets().stream().skip(endOffsets.size()).forEach(endOffsets::add);
    addTopic(new Topic(stream.name(), endOffsets, groupIds));
    return true;
  }

  /** Replaces the end offsets of {@code name}, if it has any, by as many from {@code update}. */
  void updateEndOffsets(String name, UnaryOperator<List<BaseOffset>> update) {
    topicsByName.computeIfPresent(
        name, (_, topic) -> new Topic(name, update.apply(topic.endOffsets()), topic.groupIds()));
  }

  void removeGroups(Set<String> groupIds) {
    List<String> unusedNames = new ArrayList<>();
    for (Topic topic : topicsByName.values()) {
      itemCount -= topic.countItems();
      topic.groupIds().removeIf(groupIds::contains);
      itemCount += topic.countItems();
      if (topic.groupIds().isEmpty()) {
        unusedNames.add(topic.name());
      }
    }
    unusedNames.forEach(this::removeName);
  }

  private void removeName(String name) {
    Topic removed = topicsByName.remove(name);
    itemCount -= removed == null ? 0 : removed.countItems();
  }
}
