package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.server.retained.RetainedChange;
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
   * @param getPosition gives the offset of a shard from which every record follows the scan
   */
  public record Scan(
      ShardId source,
      ToLongFunction<ShardId> getPosition,
      BooleanSupplier isNeeded,
      Consumer<MessagePage> callback) {}

  private final LogReader reader;
  private final MetadataView metadataView;
  private final TopicResolver resolver;

  SupersededMessageFilter(LogReader reader, MetadataView metadataView) {
    this.reader = reader;
    this.metadataView = metadataView;
    this.resolver = new TopicResolver(metadataView);
  }

  /** Gives the callback of {@code scan} {@code page} without superseded messages. */
  public void filterPage(Scan scan, MessagePage page) {
    Publication publication = new Publication();
    SequencedMap<ShardId, List<String>> topicsByShard = new LinkedHashMap<>();
    for (SourceMessage message : page.messages()) {
      ShardId shard = resolver.resolve(publication.setMessage(message.message()));
      if (shard != null && StreamKind.isCreatedAfter(shard.streamId(), scan.source().streamId())) {
        topicsByShard
            .computeIfAbsent(findOwnerAtPosition(scan, shard), _ -> new ArrayList<>())
            .add(message.message().topic());
      }
    }
    probeNextShard(scan, page, topicsByShard, new ArrayList<>());
  }

  /**
   * Returns the shard that had the keys of {@code shard} at the position of {@code scan}. A child
   * knows that its inherited changes precede the hand-off, but not whether they precede the scan.
   */
  private ShardId findOwnerAtPosition(Scan scan, ShardId shard) {
    StreamInfo stream = metadataView.getMetadata().getStream(shard.streamId());
    ShardId owner = shard;
    if (stream != null && !stream.growthSteps().isEmpty()) {
      for (ShardRouting.Parent parent : stream.getRouting().listAncestors(shard.index())) {
        ShardId ancestor = new ShardId(stream.id(), parent.index());
        if (scan.getPosition().applyAsLong(ancestor) < parent.handoffOffset()) {
          owner = ancestor;
        }
      }
    }
    return owner;
  }

  private void probeNextShard(
      Scan scan,
      MessagePage page,
      SequencedMap<ShardId, List<String>> topicsByShard,
      List<String> unchangedTopics) {
    Map.Entry<ShardId, List<String>> probe = topicsByShard.pollFirstEntry();
    if (probe == null) {
      recheckSource(scan, page, unchangedTopics);
      return;
    }
    reader.readRecords(
        probe.getKey(),
        Selection.ofChangedTopics(probe.getValue(), scan.getPosition().applyAsLong(probe.getKey())),
        scan.isNeeded(),
        answer -> {
          unchangedTopics.addAll(listOmittedTopics(probe.getValue(), answer));
          probeNextShard(
              scan, removeTopics(page, answer.changedTopics()), topicsByShard, unchangedTopics);
        });
  }

  /**
   * A tombstone is collected once the source has removed the message, which may be after {@code
   * page} was read.
   */
  private void recheckSource(Scan scan, MessagePage page, List<String> topics) {
    if (topics.isEmpty()) {
      finishPage(scan, page);
      return;
    }
    reader.readRecords(
        scan.source(),
        Selection.ofChangedTopics(topics, page.nextOffset()),
        scan.isNeeded(),
        answer -> finishPage(scan, removeTopics(page, listOmittedTopics(topics, answer))));
  }

  /** A stream's tombstones end with its deletion, which the source applies only later. */
  private void finishPage(Scan scan, MessagePage page) {
    List<SourceMessage> messages = new ArrayList<>(page.messages());
    ClusterMetadata metadata = metadataView.getMetadata();
    for (StreamDeletion deletion : metadata.getRecentDeletions()) {
      if (deletion.number() > page.deletionNumber()) {
        messages.removeIf(each -> deletion.template().matches(each.message().topic()));
      }
    }
    for (RetainedChange.Transfer transfer : page.transfers()) {
      if (metadata.isStreamDeleted(transfer.streamId())
          && !metadata.isStreamIdSkipped(transfer.streamId())) {
        messages.removeIf(each -> transfer.includesMessage(each.message().topic(), each.offset()));
      }
    }
    scan.callback().accept(page.withMessages(messages, page.afterTopic()));
  }

  private static List<String> listOmittedTopics(List<String> probedTopics, MessagePage answer) {
    Set<String> changedTopics = Set.copyOf(answer.changedTopics());
    return probedTopics.stream().filter(topic -> !changedTopics.contains(topic)).toList();
  }

  private static MessagePage removeTopics(MessagePage page, List<String> topics) {
    Set<String> removed = Set.copyOf(topics);
    return page.withMessages(
        page.messages().stream().filter(each -> !removed.contains(each.message().topic())).toList(),
        page.afterTopic());
  }
}
