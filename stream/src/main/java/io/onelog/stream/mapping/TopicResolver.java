package io.onelog.stream.mapping;

import static io.onelog.core.Invariants.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.record.Slice;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shard and key of a topic from its bytes, without allocation, in a trie of the streams'
 * templates. Templates do not overlap, so at most one path matches.
 */
public final class TopicResolver {
  /** No stream other than the catch-all stream covers a topic. */
  public static final int NO_STREAM = -1;

  private final MetadataView view;
  private final Slice level = new Slice();
  private final Node root = new Node();
  private @Nullable Target catchAll;
  private ClusterMetadata indexedImage = ClusterMetadata.EMPTY;

  private static final class Node {
    final TreeMap<Slice, Node> literalChildren = new TreeMap<>(Slice::compareContent);
    @Nullable Node variableChild;
    @Nullable Target target;
  }

  /**
   * {@code levels} is null unless the template has a {@code +}, which makes the lengths vary. In
   * {@code shards}, a parent stands for its children until its hand-off.
   */
  private record Target(
      ShardId[] shards,
      boolean hasWildcard,
      int beforeKeyBytes,
      int afterKeyBytes,
      @Nullable List<String> levels,
      int keyLevelIndex,
      boolean partitionsByEdgeNode) {
    int selectIndex(Slice key) {
      return Partitioner.selectShard(key, shards.length, partitionsByEdgeNode);
    }
  }

  public TopicResolver(MetadataView view) {
    this.view = view;
  }

  /**
   * Returns the shard of the topic of {@code publication} and stores the record key and the levels
   * at {@code +} and under {@code #} in it, or returns null if no stream covers the topic.
   */
  public @Nullable ShardId resolve(Publication publication) {
    Slice topic = publication.getTopic();
    Slice key = publication.getKey();
    Slice subtopic = publication.getSubtopic().setNull();
    Target target = findTarget(topic);
    if (target != null && target.levels() != null) {
      splitTopic(publication, target.levels(), target.keyLevelIndex());
    } else if (target != null) {
      int keyEnd = topic.findByte('/', target.beforeKeyBytes());
      KeyEncoding.LEVEL.decodeInPlace(key.wrap(topic, target.beforeKeyBytes(), keyEnd));
      int literalEnd = keyEnd + target.afterKeyBytes();
      if (literalEnd < topic.getLength()) {
        subtopic.wrap(topic, literalEnd + 1, topic.getLength());
      }
    } else if (catchAll != null) {
      target = catchAll;
      KeyEncoding.TOPIC.decodeInPlace(key.wrap(topic, 0, topic.getLength()));
    } else {
      return null;
    }
    int index = target.selectIndex(key);
    ShardId shard = target.shards()[index];
    publication.setPendingChildIndex(shard.index() == index ? Publication.NO_CHILD : index);
    return shard;
  }

  @Since(ClusterVersion.V3)
  private void splitTopic(Publication publication, List<String> levels, int keyLevelIndex) {
    int activeVersion = view.getMetadata().getMembership().upgrade().activeVersion();
    checkInvariant(
        activeVersion >= ClusterVersion.V3.getNumber(),
        "a template has a + level at activeVersion=%d",
        activeVersion);
    Slice topic = publication.getTopic();
    WireWriter subtopic = publication.getSubtopicBuffer().clear();
    int levelStart = 0;
    for (int index = 0; index < levels.size(); index++) {
      int levelEnd = topic.findByte('/', levelStart);
      if (index == keyLevelIndex) {
        KeyEncoding.LEVEL.decodeInPlace(publication.getKey().wrap(topic, levelStart, levelEnd));
      } else if (TopicTemplate.isVariableLevel(levels.get(index))) {
        level.wrap(topic, levelStart, levelEnd).writeTo(subtopic.writeByte('/'));
      }
      levelStart = levelEnd + 1;
    }
    level.wrap(topic, levelStart - 1, topic.getLength()).writeTo(subtopic);
    // The first level needs no separator.
    publication.getSubtopic().wrap(subtopic.reserve(0), 1, subtopic.getSize() - 1);
  }

  /** Returns the shard that {@code topic} has in the catch-all stream, if that stream exists. */
  public @Nullable ShardId findCatchAllShard(String topic) {
    updateIndex();
    if (catchAll == null) {
      return null;
    }
    Slice key = new Slice().wrap(topic.getBytes(UTF_8));
    KeyEncoding.TOPIC.decodeInPlace(key);
    return catchAll.shards()[catchAll.selectIndex(key)];
  }

  /**
   * Returns whether other metadata may resolve a topic of {@code streamId} to {@code
   * otherStreamId}: if that is the catch-all stream and is older, if it is sealed and had such
   * topics, or if it is newer than this metadata.
   */
  public boolean mayShareTopic(int streamId, int otherStreamId) {
    ClusterMetadata metadata = view.getMetadata();
    StreamInfo other = metadata.getStoredStream(otherStreamId);
    if (other == null) {
      return otherStreamId >= metadata.getNextStreamId();
    }
    if (!other.isSealed()) {
      return other.config().template().isCatchAll() && otherStreamId < streamId;
    }
    StreamInfo stream = metadata.getStream(streamId);
    return stream == null
        || stream.config().template().isCatchAll()
        || stream.config().template().overlaps(other.config().template());
  }

  /**
   * Returns the id of the stream whose template covers the topic that {@code key} is in the
   * catch-all stream, or {@link #NO_STREAM}.
   */
  public int findOwnerOfCatchAllKey(Slice key) {
    Target target = findTarget(key);
    return target == null || !MqttStrings.isTopic(key) ? NO_STREAM : target.shards()[0].streamId();
  }

  private @Nullable Target findTarget(Slice topic) {
    updateIndex();
    return search(root, topic, 0);
  }

  @SuppressWarnings("ReferenceEquality") // An image is immutable, and this runs for each publish.
  private void updateIndex() {
    ClusterMetadata metadata = view.getMetadata();
    if (metadata != indexedImage) {
      updateIndex(metadata);
    }
  }

  private @Nullable Target search(Node node, Slice topic, int levelStart) {
    if (levelStart > topic.getLength() || (node.target != null && node.target.hasWildcard())) {
      return node.target;
    }
    int levelEnd = topic.findByte('/', levelStart);
    Node literalChild = node.literalChildren.get(level.wrap(topic, levelStart, levelEnd));
    Target target = literalChild == null ? null : search(literalChild, topic, levelEnd + 1);
    return target != null || node.variableChild == null
        ? target
        : search(node.variableChild, topic, levelEnd + 1);
  }

  private void updateIndex(ClusterMetadata metadata) {
    ClusterMetadata previous = indexedImage;
    indexedImage = metadata;
    List<Integer> changedIds = metadata.listChangedStreamIds(previous);
    for (int streamId : changedIds) {
      StreamInfo stream = previous.getStream(streamId);
      if (stream == null || stream.isInternal() || metadata.getStream(streamId) != null) {
        continue;
      }
      if (stream.config().template().isCatchAll()) {
        catchAll = null;
      } else {
        removeLevels(root, stream.config().template().getLevels());
      }
    }
    for (int streamId : changedIds) {
      StreamInfo stream = metadata.getStream(streamId);
      StreamInfo known = previous.getStream(streamId);
      // Ids are never reused, and templates never change.
      if (stream == null
          || stream.isInternal()
          || (known != null && known.getRouting().equals(stream.getRouting()))) {
        continue;
      }
      if (stream.config().template().isCatchAll()) {
        catchAll = createTarget(stream);
      } else {
        insertTemplate(stream.config().template()).target = createTarget(stream);
      }
    }
  }

  private Node insertTemplate(TopicTemplate template) {
    Node node = root;
    List<String> levels = template.getLevels();
    for (int i = 0; i < levels.size(); i++) {
      if (!TopicTemplate.isVariableLevel(levels.get(i))) {
        Slice literal = new Slice().wrap(levels.get(i).getBytes(UTF_8));
        node = node.literalChildren.computeIfAbsent(literal, _ -> new Node());
      } else {
        if (node.variableChild == null) {
          node.variableChild = new Node();
        }
        node = node.variableChild;
      }
    }
    return node;
  }

  /** Removes the target at {@code levels} below {@code node}; returns whether the node is empty. */
  private static boolean removeLevels(Node node, List<String> levels) {
    if (levels.isEmpty()) {
      node.target = null;
    } else {
      List<String> remaining = levels.subList(1, levels.size());
      if (!TopicTemplate.isVariableLevel(levels.getFirst())) {
        node.literalChildren.computeIfPresent(
            new Slice().wrap(levels.getFirst().getBytes(UTF_8)),
            (_, child) -> removeLevels(child, remaining) ? null : child);
      } else if (node.variableChild != null && removeLevels(node.variableChild, remaining)) {
        node.variableChild = null;
      }
    }
    return node.target == null && node.variableChild == null && node.literalChildren.isEmpty();
  }

  private static Target createTarget(StreamInfo stream) {
    ShardRouting routing = stream.getRouting();
    ShardId[] shards = new ShardId[stream.getShardCount()];
    for (int index = 0; index < shards.length; index++) {
      shards[index] = new ShardId(stream.id(), routing.selectShard(index));
    }
    TopicTemplate template = stream.config().template();
    return new Target(
        shards,
        template.hasWildcard(),
        template.beforeKey().getBytes(UTF_8).length,
        template.afterKey().getBytes(UTF_8).length,
        template.hasLevelWildcard() ? template.getLevels() : null,
        template.getKeyLevelIndex(),
        stream.config().partitionsByEdgeNode());
  }
}
