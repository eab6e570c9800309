package io.onelog.metadata.state;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The end offsets of deleted streams that consumer groups have read or that had outcomes, by name.
 * A later stream of that name continues them. A name without outcomes is kept until the last of
 * those groups is removed.
 */
final class DeletedTopics {
  /** Bounds the sum of {@link Topic#countItems}. Beyond it, the oldest deletions are evicted. */
  static final int MAX_ITEM_COUNT = 100_000;

  /** A name with its table entry takes about as much heap as this many offsets. */
  private static final int ITEMS_PER_NAME = 10;

  /** In the order of their last deletion. */
  private final SequencedMap<String, Topic> topicsByName = new LinkedHashMap<>();

  private final Consumer<Topic> evictionListener;
  private int itemCount;

  DeletedTopics(Consumer<Topic> evictionListener) {
    this.evictionListener = evictionListener;
  }

  /**
   * One name.
   *
   * @param endOffsets by partition, over all deleted streams of this name
   * @param groupIds the groups that may have a position in one of them
   * @param hasOutcomes whether outcome events may name offsets of one of them
   */
  record Topic(
      String name,
      List<BaseOffset> endOffsets,
      Set<String> groupIds,
      @Since(V4) boolean hasOutcomes) {
    int countItems() {
      return ITEMS_PER_NAME + endOffsets.size() + groupIds.size();
    }
  }

  /** Returns a copy that later changes do not affect. */
  List<Topic> listTopics() {
    return topicsByName.values().stream()
        .map(
            topic ->
                new Topic(
                    topic.name(),
                    topic.endOffsets(),
                    new TreeSet<>(topic.groupIds()),
                    topic.hasOutcomes()))
        .toList();
  }

  /** Adds {@code topic} as the latest deletion, in place of an earlier one of its name. */
  void addTopic(Topic topic) {
    removeName(topic.name());
    topicsByName.put(
        topic.name(),
        new Topic(
            topic.name(),
            List.copyOf(topic.endOffsets()),
            new TreeSet<>(topic.groupIds()),
            topic.hasOutcomes()));
    itemCount += topic.countItems();
    while (itemCount > MAX_ITEM_COUNT) {
      Topic oldest = topicsByName.firstEntry().getValue();
      removeName(oldest.name());
      evictionListener.accept(oldest);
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

  /** Has every later stream called {@code name} continue the offsets of the present one. */
  void markOutcomes(String name) {
    Topic topic = topicsByName.getOrDefault(name, new Topic(name, List.of(), Set.of(), true));
    addTopic(new Topic(name, topic.endOffsets(), topic.groupIds(), true));
  }

  /** Records the deletion of {@code stream}, and returns whether its end offsets are needed. */
  boolean recordDeletion(StreamInfo stream, List<String> readerGroupIds) {
    Topic previous =
        topicsByName.getOrDefault(
            stream.name(), new Topic(stream.name(), List.of(), Set.of(), false));
    Set<String> groupIds = new TreeSet<>(previous.groupIds());
    groupIds.addAll(readerGroupIds);
    if (groupIds.isEmpty() && !previous.hasOutcomes()) {
      return false;
    }
    List<BaseOffset> endOffsets = new ArrayList<>();
    for (int index = 0; index < stream.getShardCount(); index++) {
      // A shard whose own base is pending has no record, and ends where its predecessor does.
      BaseOffset base = stream.getBaseOffset(index);
      endOffsets.add(base.isPending() ? base : new BaseOffset(base.offset(), stream.id()));
    }
    previous.endOffsets().stream().skip(endOffsets.size()).forEach(endOffsets::add);
    addTopic(new Topic(stream.name(), endOffsets, groupIds, previous.hasOutcomes()));
    return true;
  }

  /** Replaces the end offsets of {@code name}, if it has any, by as many from {@code update}. */
  void updateEndOffsets(String name, UnaryOperator<List<BaseOffset>> update) {
    topicsByName.computeIfPresent(
        name,
        (_, topic) ->
            new Topic(
                name, update.apply(topic.endOffsets()), topic.groupIds(), topic.hasOutcomes()));
  }

  void removeGroups(Set<String> groupIds) {
    List<String> unusedNames = new ArrayList<>();
    for (Topic topic : topicsByName.values()) {
      itemCount -= topic.countItems();
      topic.groupIds().removeIf(groupIds::contains);
      itemCount += topic.countItems();
      if (topic.groupIds().isEmpty() && !topic.hasOutcomes()) {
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
