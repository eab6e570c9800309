package io.onelog.session.routing;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.Chunk;
import io.onelog.session.protocol.SourceMessage;
import io.onelog.session.state.IndexEntry;
import io.onelog.session.state.SubscriptionIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/** Matches each polled record once, and hands it to the session shards that have yet to see it. */
final class ChunkRouter {
  private static final Comparator<IndexEntry> BY_SHARD =
      Comparator.comparingInt(IndexEntry::getShardIndex);

  private record Receiver(RouteTarget target, long[] positions) {}

  private final SubscriptionIndex index;
  private final Map<Integer, RouteTarget> targets;
  private final List<IndexEntry> matches = new ArrayList<>();

  /** The writable targets of the stream being routed, by session shard index. */
  private final Int2ObjectHashMap<Receiver> receivers = new Int2ObjectHashMap<>();

  ChunkRouter(SubscriptionIndex index, Map<Integer, RouteTarget> targets) {
    this.index = index;
    this.targets = targets;
  }

  void routeChunks(int streamId, List<Chunk> chunks) {
    targets.forEach(
        (shardIndex, target) -> {
          long[] positions = target.getPositions(streamId);
          if (positions != null && target.isWritable()) {
            receivers.put(shardIndex.intValue(), new Receiver(target, positions));
          }
        });
    for (Chunk chunk : chunks) {
      ShardId source = new ShardId(streamId, chunk.shardIndex());
      for (SourceMessage message : chunk.messages()) {
        routeMessage(source, chunk, message);
      }
      for (Receiver receiver : receivers.values()) {
        if (needsOffset(receiver, chunk, chunk.nextOffset())) {
          receiver.positions()[chunk.shardIndex()] = chunk.nextOffset();
        }
      }
    }
    receivers.clear();
  }

  private void routeMessage(ShardId source, Chunk chunk, SourceMessage message) {
    index.collectMatches(message.message().topic(), matches);
    matches.removeIf(
        match -> {
          Receiver receiver = receivers.get(match.getShardIndex());
          return receiver == null || !needsOffset(receiver, chunk, message.offset());
        });
    matches.sort(BY_SHARD);
    int start = 0;
    for (int end = 1; end <= matches.size(); end++) {
      int shardIndex = matches.get(start).getShardIndex();
      if (end == matches.size() || matches.get(end).getShardIndex() != shardIndex) {
        Objects.requireNonNull(receivers.get(shardIndex))
            .target()
            .routeMessage(source, message, matches.subList(start, end));
        start = end;
      }
    }
    matches.clear();
  }

  /** A receiver that is behind the start of the chunk gets none of it: that would leave a gap. */
  private static boolean needsOffset(Receiver receiver, Chunk chunk, long offset) {
    long position = receiver.positions()[chunk.shardIndex()];
    return chunk.fromOffset() <= position && position <= offset;
  }
}
