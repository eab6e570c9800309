package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.replication.EntrySpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The committed entries that no running replica can read: the document of {@code
 * /v1/unreadable-entries}.
 */
public record UnreadableEntries(List<ShardSpan> spans) {
  /** Consecutive entries of one shard. */
  public record ShardSpan(String stream, int streamId, int shard, long firstIndex, long lastIndex) {
    public String formatSpan() {
      return "entries %d to %d of %s/%d".formatted(firstIndex, lastIndex, stream, shard);
    }

    ShardId toShardId() {
      return new ShardId(streamId, shard);
    }

    EntrySpan toEntrySpan() {
      return new EntrySpan(firstIndex, lastIndex);
    }

    boolean overlapsSpan(ShardSpan other) {
      return streamId == other.streamId
          && shard == other.shard
          && toEntrySpan().overlapsSpan(other.toEntrySpan());
    }
  }

  /** A request to give up {@code spans}, even if the dead nodes {@code nodeIds} hold them. */
  public record SpanSelection(List<ShardSpan> spans, List<Integer> nodeIds) {}

  /** Merges the overlapping reports of each shard's replicas. */
  static UnreadableEntries fromSnapshot(ClusterSnapshot snapshot) {
    ClusterMetadata metadata = snapshot.getMetadata();
    List<ShardSpan> spans = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) ->
            shard.replicas().stream()
                .flatMap(nodeId -> Stream.ofNullable(snapshot.findReplica(shardId, nodeId)))
                .flatMap(replica -> replica.unreadableSpans().stream())
                .sorted(Comparator.comparingLong(EntrySpan::firstIndex))
                .map(
                    span ->
                        new ShardSpan(
                            snapshot.getStreamName(shardId.streamId()),
                            shardId.streamId(),
                            shardId.index(),
                            span.firstIndex(),
                            span.lastIndex()))
                .forEach(span -> appendSpan(spans, span)));
    return new UnreadableEntries(spans);
  }

  List<Health.Problem> listProblems() {
    if (spans.isEmpty()) {
      return List.of();
    }
    return List.of(
        new Health.Problem(
            Health.Status.DEGRADED,
            "entries_unreadable",
            "readers stop at %d spans that no running replica can read, the first of which is %s; see `onelog node accept-loss --unreadable-entries`"
                .formatted(spans.size(), spans.getFirst().formatSpan())));
  }

  private static void appendSpan(List<ShardSpan> spans, ShardSpan next) {
    ShardSpan first =
        !spans.isEmpty() && spans.getLast().overlapsSpan(next) ? spans.removeLast() : next;
    spans.add(
        new ShardSpan(
            next.stream,
            next.streamId,
            next.shard,
            first.firstIndex,
            Math.max(first.lastIndex, next.lastIndex)));
  }
}
