package io.onelog.stream.server.shard;

import io.onelog.core.ShardId;
import io.onelog.core.loop.Cancellable;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.InheritanceRequest;
import io.onelog.stream.protocol.InheritanceResponse;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.Tombstones;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the catch-all stream, on a leader, which pending {@link Tombstones} hide one of its
 * messages, and logs the answers. A late or repeated answer is still valid, because it applies only
 * to tombstones that were committed before its request. See journal/36-connection-order.md.
 */
final class TombstoneCollector implements CommitWaiter {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final StreamShardContext context;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;

  /** Null unless a collection is in progress. */
  private @Nullable Cancellable retryTimer;

  private int missingAnswerCount;

  TombstoneCollector(
      StreamShardContext context, Replica replica, StreamShardState state, EntryAppender appender) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
  }

  void startCollectionIfDue() {
    Tombstones tombstones = state.getRetainedTable().getTombstones();
    if (retryTimer != null || !tombstones.isCollectionDue()) {
      return;
    }
    retryTimer =
        context
            .loop()
            .schedule(
                RETRY_DELAY,
                () -> {
                  retryTimer = null;
                  startCollectionIfDue();
                });
    // Metadata that lacks this stream may also lack an older catch-all stream.
    ClusterMetadata metadata = context.view().getMetadata();
    if (replica.isWritable() && metadata.getShard(replica.getShardId()) != null) {
      checkTopics(tombstones.listPendingTopics());
    }
  }

  private void checkTopics(List<String> topics) {
    Map<ShardId, List<String>> topicsByShard = new LinkedHashMap<>();
    for (String topic : topics) {
      ShardId shard = context.resolver().findCatchAllShard(topic);
      if (shard != null && shard.streamId() < replica.getShardId().streamId()) {
        topicsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(topic);
      }
    }
    if (topicsByShard.isEmpty()) {
      logCollection(replica.getCommitOffset(), topics, List.of());
      appender.awaitCommit(this);
    }
    missingAnswerCount = topicsByShard.size();
    topicsByShard.forEach(this::sendRequest);
  }

  private void sendRequest(ShardId catchAllShard, List<String> topics) {
    ShardInfo info = context.view().getMetadata().getShard(catchAllShard);
    if (info != null && info.hasLeader()) {
      InheritanceRequest request =
          new InheritanceRequest(
              replica.getShardId(), replica.getCommitOffset(), catchAllShard, topics);
      Endpoint leader = context.messenger().getShardEndpoint(info.leaderId(), catchAllShard);
      context.messenger().send(leader, request);
    }
  }

  void onResponse(InheritanceResponse response) {
    if (replica.isWritable()) {
      InheritanceRequest request = response.request();
      logCollection(request.commitOffset(), request.topics(), response.inheritedTopics());
      if (--missingAnswerCount == 0) {
        appender.awaitCommit(this);
      }
    }
  }

  private void logCollection(
      long checkedOffset, List<String> topics, List<String> inheritedTopics) {
    EntryBuffer entry = appender.getOpenEntry();
    state
        .getRetainedPart()
        .logChange(
            new RetainedChange.TombstoneCollection(
                entry.batches().getEndOffset(),
                checkedOffset,
                Tombstones.hashTopics(topics),
                Tombstones.hashTopics(inheritedTopics)),
            entry.changes());
  }

  void endCollection() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
  }

  @Override
  public void onCommitted() {
    endCollection();
  }

  @Override
  public void onAborted() {
    endCollection();
  }
}
