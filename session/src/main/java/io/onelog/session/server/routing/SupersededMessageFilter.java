package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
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
      Consumer<MessagePage> callback) {}

  private final LogReader reader;
  private final TopicResolver resolver;

  SupersededMessageFilter(LogReader reader, MetadataView metadataView) {
    this.reader = reader;
    this.resolver = new TopicResolver(metadataView);
  }

  /** Gives the callback of {@code scan} a prefix of {@code page} without superseded messages. */
  public void filterPage(Scan scan, MessagePage page) {
    Publication publication = new Publication();
    SequencedMap<ShardId, List<String>> topicsByShard = new LinkedHashMap<>();
    for (SourceMessage message : page.messages()) {
      ShardId shard = resolver.resolve(publication.setMessage(message.message()));
      if (shard != null && shard.streamId() > scan.source().streamId()) {
        topicsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(message.message().topic());
      }
    }
    probeNextShard(scan, page, topicsByShard);
  }

  private void probeNextShard(
      Scan scan, MessagePage page, SequencedMap<ShardId, List<String>> topicsByShard) {
    Map.Entry<ShardId, List<String>> probe = topicsByShard.pollFirstEntry();
    if (probe == null) {
      scan.callback().accept(page);
      return;
    }
    reader.readRecords(
        probe.getKey(),
        Selection.ofChangedTopics(probe.getValue(), scan.getPosition().applyAsLong(probe.getKey())),
        scan.isNeeded(),
        answer -> {
          Set<String> superseded = Set.copyOf(answer.changedTopics());
          if (topicsByShard.isEmpty() || superseded.containsAll(probe.getValue())) {
            probeNextShard(scan, removeTopics(page, superseded), topicsByShard);
          } else {
            // If a current message waited for another probe, its replacement could overtake it.
            String unprobedTopic = topicsByShard.firstEntry().getValue().getFirst();
            scan.callback().accept(removeTopics(truncatePage(page, unprobedTopic), superseded));
          }
        });
  }

  private static MessagePage removeTopics(MessagePage page, Set<String> topics) {
    return page.withMessages(
        page.messages().stream().filter(each -> !topics.contains(each.message().topic())).toList(),
        page.afterTopic());
  }

  /** Ends {@code page} before {@code endTopic}, which is not its first topic. */
  private static MessagePage truncatePage(MessagePage page, String endTopic) {
    List<SourceMessage> prefix =
        page.messages().stream()
            .takeWhile(each -> !each.message().topic().equals(endTopic))
            .toList();
    return page.withMessages(prefix, prefix.getLast().message().topic());
  }
}
