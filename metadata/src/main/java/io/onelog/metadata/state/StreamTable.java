package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The controller's streams with their indexes. A change of a stream visits no other stream, and the
 * changes of a stream's shards share one copy of its shard list until the stream is next read.
 */
final class StreamTable {
  private final NavigableMap<Integer, StreamInfo> streams = new TreeMap<>();

  /** By stream id, the shard lists that supersede those in {@link #streams}. */
  private final Map<Integer, List<ShardInfo>> changedShardLists = new TreeMap<>();

  private final Map<String, Integer> clientStreamIdsByName = new HashMap<>();

  /**
   * The client streams' templates, by their literal prefix, {@link #getIndexedSuffix} and stream
   * id.
   */
  private final NavigableMap<String, NavigableMap<String, Map<Integer, TopicTemplate>>>
      templatesByPrefix = new TreeMap<>();

  private final StreamTotals totals = new StreamTotals();
  private int sealedStreamCount;

  int countUnsealedSequentialStreams() {
    return streams.size()
        - streams.tailMap(StreamKind.FIRST_RESERVED_ID).size()
        - sealedStreamCount;
  }

  StreamTotals getTotals() {
    return totals;
  }

  /** Returns all streams by ascending id. */
  List<StreamInfo> listStreams() {
    List.copyOf(changedShardLists.keySet()).forEach(this::mergeChangedShards);
    return List.copyOf(streams.values());
  }

  @Nullable StreamInfo getStream(int streamId) {
    mergeChangedShards(streamId);
    return streams.get(streamId);
  }

  /** Returns the stream called {@code name}; never the internal stream. */
  @Nullable StreamInfo getStreamByName(String name) {
    Integer streamId = clientStreamIdsByName.get(name);
    return streamId == null ? null : getStream(streamId);
  }

  /** Returns whether the text before some template's key starts with {@code beforeKey}. */
  boolean hasStreamWithPrefix(String beforeKey) {
    String prefix = templatesByPrefix.ceilingKey(beforeKey);
    return prefix != null && prefix.startsWith(beforeKey);
  }

  /**
   * Returns the stream with the lowest id whose template overlaps {@code template}. A template with
   * a variable in an earlier level yields to the event streams, and so does not overlap them.
   */
  @Nullable StreamInfo findOverlappingStream(TopicTemplate template) {
    if (template.equals(TopicTemplate.NONE)) {
      return null;
    }
    // Of two overlapping templates, one prefix starts with the other. With equal prefixes, the same
    // holds for the suffixes.
    List<Map<Integer, TopicTemplate>> candidates = new ArrayList<>();
    findPrefixMatches(templatesByPrefix, template.getLiteralPrefix())
        .forEach(
            (prefix, bySuffix) ->
                candidates.addAll(
                    prefix.equals(template.getLiteralPrefix())
                        ? findPrefixMatches(bySuffix, getIndexedSuffix(template)).values()
                        : bySuffix.values()));
    return candidates.stream()
        .flatMap(templates -> templates.entrySet().stream())
        .filter(entry -> template.overlaps(entry.getValue()))
        .filter(
            entry ->
                !StreamKind.isReservedId(entry.getKey())
                    || template.beforeKey().startsWith(entry.getValue().beforeKey()))
        .map(Map.Entry::getKey)
        .min(Comparator.naturalOrder())
        .map(this::getStream)
        .orElse(null);
  }

  /** Returns literal text that follows the first variable level of {@code template}. */
  private static String getIndexedSuffix(TopicTemplate template) {
    return template.hasLevelWildcard() ? "" : template.afterKey();
  }

  /** Returns the entries whose key starts with {@code text} or is a prefix of it. */
  private static <V> Map<String, V> findPrefixMatches(NavigableMap<String, V> map, String text) {
    Map<String, V> matches = new LinkedHashMap<>();
    for (var entry : map.tailMap(text).entrySet()) {
      if (!entry.getKey().startsWith(text)) {
        break;
      }
      matches.put(entry.getKey(), entry.getValue());
    }
    for (int length = 0; length < text.length(); length++) {
      matches.computeIfAbsent(text.substring(0, length), map::get);
    }
    return matches;
  }

  /** Adds or replaces {@code stream}, and returns the previous one with its id. */
  @Nullable StreamInfo putStream(StreamInfo stream) {
    StreamInfo previous = removeStream(stream.id());
    streams.put(stream.id(), stream);
    totals.countStream(stream, 1);
    if (stream.isSealed()) {
      sealedStreamCount++;
    } else if (!stream.isInternal()) {
      TopicTemplate template = stream.config().template();
      clientStreamIdsByName.put(stream.name(), stream.id());
      templatesByPrefix
          .computeIfAbsent(template.getLiteralPrefix(), _ -> new TreeMap<>())
          .computeIfAbsent(getIndexedSuffix(template), _ -> new TreeMap<>())
          .put(stream.id(), template);
    }
    return previous;
  }

  @Nullable StreamInfo removeStream(int streamId) {
    mergeChangedShards(streamId);
    StreamInfo stream = streams.remove(streamId);
    if (stream != null) {
      totals.countStream(stream, -1);
      clientStreamIdsByName.remove(stream.name(), streamId);
      if (stream.isSealed()) {
        sealedStreamCount--;
      } else if (!stream.isInternal()) {
        removeTemplate(streamId, stream.config().template());
      }
    }
    return stream;
  }

  private void removeTemplate(int streamId, TopicTemplate template) {
    var bySuffix = requireNonNull(templatesByPrefix.get(template.getLiteralPrefix()));
    requireNonNull(bySuffix.get(getIndexedSuffix(template))).remove(streamId);
    bySuffix.remove(getIndexedSuffix(template), Map.of());
    if (bySuffix.isEmpty()) {
      templatesByPrefix.remove(template.getLiteralPrefix());
    }
  }

  @Nullable ShardInfo getShard(ShardId shardId) {
    StreamInfo stream = streams.get(shardId.streamId());
    return stream == null || stream.getShard(shardId.index()) == null
        ? null
        : changedShardLists.getOrDefault(stream.id(), stream.shards()).get(shardId.index());
  }

  /** Replaces the existing shard {@code shardId}. */
  void putShard(ShardId shardId, ShardInfo shard) {
    List<ShardInfo> shards =
        changedShardLists.computeIfAbsent(
            shardId.streamId(), id -> new ArrayList<>(requireNonNull(streams.get(id)).shards()));
    totals.replaceShard(
        requireNonNull(streams.get(shardId.streamId())), shards.set(shardId.index(), shard), shard);
  }

  private void mergeChangedShards(int streamId) {
    List<ShardInfo> shards = changedShardLists.remove(streamId);
    if (shards != null) {
      streams.put(streamId, requireNonNull(streams.get(streamId)).withShards(shards));
    }
  }
}
