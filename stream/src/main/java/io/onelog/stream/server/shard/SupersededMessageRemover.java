package io.onelog.stream.server.shard;

import io.onelog.core.ShardId;
import io.onelog.core.loop.Cancellable;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.replication.Replica;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.SupersessionQuery;
import io.onelog.stream.server.retained.RetainedChange;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Frees, on a leader of the catch-all stream, the retained messages that a newer stream has
 * replaced or deleted. While any topics are transferred, it asks their shards about one page of
 * topics per interval. It also frees the archived messages of streams that can no longer be
 * restored.
 */
final class SupersededMessageRemover {
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PAGE_TOPICS = 1024;
  private static final int MAX_PAGE_BYTES = 128 << 10;

  private final StreamShardContext context;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;
  private @Nullable Cancellable timer;
  private String afterTopic = "";

  SupersededMessageRemover(
      StreamShardContext context, Replica replica, StreamShardState state, EntryAppender appender) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
  }

  void scheduleQueryIfNeeded() {
    if (timer == null
        && (hasTransfers()
            || state.getRetainedTable().getArchive().hasArchiveBefore(Long.MAX_VALUE))) {
      timer = context.loop().schedule(QUERY_INTERVAL, this::onTimer);
    }
  }

  void onReply(SupersessionQuery.Reply reply) {
    if (!replica.isWritable()) {
      return;
    }
    List<String> chargedTopics =
        reply.topics().stream()
            .filter(topic -> !state.getRetainedTable().isQuotaReleased(topic))
            .toList();
    if (!chargedTopics.isEmpty()) {
      appender.logRetainedChange(
          endOffset ->
              new RetainedChange.QuotaRelease(endOffset, reply.commitOffset(), chargedTopics));
    }
    if (!reply.obsoleteTopics().isEmpty()) {
      appender.logRetainedChange(
          endOffset ->
              new RetainedChange.Supersession(
                  endOffset, reply.commitOffset(), reply.obsoleteTopics()));
    }
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private boolean hasTransfers() {
    return !state.getRetainedTable().listTransferStreamIds().isEmpty();
  }

  private void onTimer() {
    if (hasTransfers()) {
      queryNextPage();
    }
    long expiredMillis =
        context
            .loop()
            .getClock()
            .getRetentionReference()
            .subtractAge(replica.getStreamRestorePeriod().toMillis());
    if (replica.isWritable()
        && state.getRetainedTable().getArchive().hasArchiveBefore(expiredMillis)) {
      appender.logArchiveChange(
          endOffset -> new RetainedChange.ArchiveExpiry(endOffset, expiredMillis));
    }
    timer = null;
    scheduleQueryIfNeeded();
  }

  private void queryNextPage() {
    if (state.getRetainedTable().listTopicsAfter(afterTopic, 1).isEmpty()) {
      afterTopic = "";
    }
    Map<ShardId, List<String>> topicsByShard = new TreeMap<>();
    Publication publication = new Publication();
    int pageBytes = 0;
    for (String topic : state.getRetainedTable().listTopicsAfter(afterTopic, MAX_PAGE_TOPICS)) {
      byte[] bytes = topic.getBytes(StandardCharsets.UTF_8);
      ShardId shard =
          context.resolver().resolve(publication.setTopic(ByteBuffer.wrap(bytes), 0, bytes.length));
      if (shard != null
          && StreamKind.isCreatedAfter(shard.streamId(), replica.getShardId().streamId())) {
        topicsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(topic);
      }
      afterTopic = topic;
      pageBytes += bytes.length;
      if (pageBytes >= MAX_PAGE_BYTES) {
        break;
      }
    }
    topicsByShard.forEach(this::sendQuery);
  }

  private void sendQuery(ShardId shard, List<String> topics) {
    int leaderId = context.view().getMetadata().getLeaderId(shard);
    if (leaderId != ShardInfo.NO_NODE) {
      context
          .messenger()
          .send(
              context.messenger().getShardEndpoint(leaderId, shard),
              new SupersessionQuery(
                  replica.getShardId(), replica.getCommitOffset(), shard, topics));
    }
  }
}
