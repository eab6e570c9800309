package io.onelog.server.admin;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Makes a change of a stream's {@code events} hold for every record that follows its response.
 * Confined to the main loop.
 */
public final class EventSettingsBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(12);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final EventLoop loop;
  private final MetadataClient metadata;
  private final QueryClient client;
  private final Consumer<Optional<String>> callback;
  private final long metadataVersion;
  private final long deadlineNanos;
  private final SortedSet<Integer> failedIndexes = new TreeSet<>();
  private int pendingCount;

  private EventSettingsBarrier(
      EventLoop loop,
      MetadataClient metadata,
      QueryClient client,
      Consumer<Optional<String>> callback) {
    this.loop = loop;
    this.metadata = metadata;
    this.client = client;
    this.callback = callback;
    metadataVersion = metadata.getMetadata().getVersion();
    deadlineNanos = loop.getMonotonicNanos() + TIMEOUT.toNanos();
  }

  /**
   * Runs {@code callback} once every session shard has committed the settings of this node's
   * metadata, or else with the description of a timeout.
   */
  public static void awaitSessionShards(
      Environment environment,
      MetadataClient metadata,
      QueryClient client,
      Consumer<Optional<String>> callback) {
    StreamInfo sessions = metadata.getMetadata().getStream(StreamInfo.SESSION_STREAM_ID);
    if (sessions == null || !environment.getVersionGate().isActive(ClusterVersion.V4)) {
      callback.accept(Optional.empty());
      return;
    }
    EventSettingsBarrier barrier =
        new EventSettingsBarrier(environment.loop(), metadata, client, callback);
    barrier.pendingCount = sessions.getShardCount();
    sessions.forEachShard((shardId, _) -> barrier.queryLeader(shardId));
  }

  private void queryLeader(ShardId shardId) {
    int leaderId = metadata.getMetadata().getLeaderId(shardId);
    if (leaderId == ShardInfo.NO_NODE) {
      handleAnswer(shardId, false);
    } else {
      client.sendQuery(
          leaderId,
          new Query.ConfirmEventSettings(shardId, metadataVersion),
          QUERY_TIMEOUT,
          answer -> handleAnswer(shardId, answer instanceof QueryResult.Completed));
    }
  }

  private void handleAnswer(ShardId shardId, boolean isConfirmed) {
    if (!isConfirmed && loop.getMonotonicNanos() - deadlineNanos < 0) {
      loop.schedule(RETRY_DELAY, () -> queryLeader(shardId));
      return;
    }
    if (!isConfirmed) {
      failedIndexes.add(shardId.index());
    }
    if (--pendingCount == 0) {
      callback.accept(
          failedIndexes.isEmpty()
              ? Optional.empty()
              : Optional.of(
                  "the settings are stored, but %d session shards, the first with index=%d, have yet to apply events; repeat the request"
                      .formatted(failedIndexes.size(), failedIndexes.first())));
    }
  }
}
