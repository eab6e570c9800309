package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The controller's streams with their indexes. A change of a stream visits no other stream, and the
 * changes of a stream's shards share one copy of its shard list until the stream is next read.
 */
final class StreamTable {
  private final SortedMap<Integer, StreamInfo> streams = new TreeMap<>();

  /** By stream id, the shard lists that supersede those in {@link #streams}. */
  private final Map<Integer, List<ShardInfo>> changedShardLists = new TreeMap<>();

  private final Map<String, Integer> clientStreamIdsByName = new HashMap<>();

  /** The client streams' templates, by {@link TopicTemplate#beforeKey()} and then by stream id. */
  private final SortedMap<String, Map<Integer, TopicTemplate>> templatesByPrefix = new TreeMap<>();

  private final StreamTotals totals = new StreamTotals();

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

  /** Returns the client stream with the lowest id whose template overlaps {@code template}. */
  @Nullable StreamInfo findOverlappingStream(TopicTemplate template) {
    if (template.equals(TopicTemplate.NONE)) {
      return null;
    }
    // Of two overlapping templates, one prefix starts with the other.
    String prefix = template.beforeKey();
    List<Map<Integer, TopicTemplate>> candidates = new ArrayList<>();
    for (var entry : templatesByPrefix.tailMap(prefix).entrySet()) {
      if (!entry.getKey().startsWith(prefix)) {
        break;
      }
      candidates.add(entry.getValue());
    }
    for (int length = 0; length < prefix.length(); length++) {
      candidates.add(templatesByPrefix.getOrDefault(prefix.substring(0, length), Map.of()));
    }
    return candidates.stream()
        .flatMap(templates -> templates.entrySet().stream())
        .filter(entry -> template.overlaps(entry.getValue()))
        .map(Map.Entry::getKey)
        .min(Comparator.naturalOrder())
        .map(this::getStream)
        .orElse(null);
  }

  /** Adds or replaces {@code stream}, and returns the previous one with its id. */
  @Nullable StreamInfo putStream(StreamInfo stream) {
    StreamInfo previous = removeStream(stream.id());
    streams.put(stream.id(), stream);
    totals.countStream(stream, 1);
    if (!stream.isInternal()) {
      TopicTemplate template = stream.config().template();
      clientStreamIdsByName.put(stream.name(), stream.id());
      templatesByPrefix
          .computeIfAbsent(template.beforeKey(), _ -> new TreeMap<>())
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
      templatesByPrefix.computeIfPresent(
          stream.config().template().beforeKey(),
          (_, templates) -> {
            templates.remove(streamId);
            return templates.isEmpty() ? null : templates;
          });
    }
    return stream;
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
    totals.countShard(shards.set(shardId.index(), shard), -1);
    totals.countShard(shard, 1);
  }

  private void mergeChangedShards(int streamId) {
    List<ShardInfo> shards = changedShardLists.remove(streamId);
    if (shards != null) {
      streams.put(streamId, requireNonNull(streams.get(streamId)).withShards(shards));
    }
  }
}
