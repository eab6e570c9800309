package io.onelog.session.routing;

import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import io.onelog.session.protocol.Chunk;
import io.onelog.session.protocol.Selection;
import io.onelog.session.protocol.SourceMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.TopicResolver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Removes from a scan of the catch-all stream the retained messages whose topic now belongs to a
 * newer stream that has replaced or deleted them. See journal/36-connection-order.md.
 */
public final class SupersededMessageFilter {
  /**
   * A read of the retained messages of {@code source}.
   *
   * @param getPosition gives the offset of a shard below which the subscriber gets no live message
   */
  public record Scan(
      ShardId source,
      ToLongFunction<ShardId> getPosition,
      BooleanSupplier isNeeded,
      Consumer<Chunk> callback) {}

  private final LogReader reader;
  private final TopicResolver resolver;

  SupersededMessageFilter(LogReader reader, MetadataView metadataView) {
    this.reader = reader;
    this.resolver = new TopicResolver(metadataView);
  }

  /** Gives the callback of {@code scan} a prefix of {@code chunk} without superseded messages. */
  public void filterChunk(Scan scan, Chunk chunk) {
    Publication publication = new Publication();
    SequencedMap<ShardId, List<String>> topicsByShard = new LinkedHashMap<>();
    for (SourceMessage message : chunk.messages()) {
      ShardId shard = resolver.resolve(publication.setMessage(message.message()));
      if (shard != null && shard.streamId() > scan.source().streamId()) {
        topicsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(message.message().topic());
      }
    }
    probeNextShard(scan, chunk, topicsByShard);
  }

  private void probeNextShard(
      Scan scan, Chunk chunk, SequencedMap<ShardId, List<String>> topicsByShard) {
    Map.Entry<ShardId, List<String>> probe = topicsByShard.pollFirstEntry();
    if (probe == null) {
      scan.callback().accept(chunk);
      return;
    }
    reader.readRecords(
        probe.getKey(),
        Selection.ofChangedTopics(probe.getValue(), scan.getPosition().applyAsLong(probe.getKey())),
        scan.isNeeded(),
        answer -> {
          Set<String> superseded = Set.copyOf(answer.changedTopics());
          if (topicsByShard.isEmpty() || superseded.containsAll(probe.getValue())) {
            probeNextShard(scan, removeTopics(chunk, superseded), topicsByShard);
          } else {
            // If a current message waited for another probe, its replacement could overtake it.
            String unprobedTopic = topicsByShard.firstEntry().getValue().getFirst();
            scan.callback().accept(removeTopics(truncateChunk(chunk, unprobedTopic), superseded));
          }
        });
  }

  private static Chunk removeTopics(Chunk chunk, Set<String> topics) {
    return chunk.withMessages(
        chunk.messages().stream().filter(each -> !topics.contains(each.message().topic())).toList(),
        chunk.afterTopic());
  }

  /** Ends {@code chunk} before {@code endTopic}, which is not its first topic. */
  private static Chunk truncateChunk(Chunk chunk, String endTopic) {
    List<SourceMessage> prefix =
        chunk.messages().stream()
            .takeWhile(each -> !each.message().topic().equals(endTopic))
            .toList();
    return chunk.withMessages(prefix, prefix.getLast().message().topic());
  }
}
