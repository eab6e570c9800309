package io.onelog.simulation.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.onelog.core.ShardId;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Passes each committed record of an event stream to a checker, once and in the order of its shard.
 */
final class EventStreamReader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int READ_BYTES = 64 << 10;
  private static final JsonMapper JSON = new JsonMapper();

  private final SimulatedCluster cluster;
  private final int streamId;
  private final Checker checker;
  private final Consumer<JsonNode> eventConsumer;
  private final Map<ShardId, Long> nextOffsets = new HashMap<>();

  /**
   * The commit offsets when {@link #findUnreadShard} last reached its target. Some probes never
   * stop causing events, at times faster than they are read.
   */
  private @Nullable Map<ShardId, Long> requiredOffsets;

  private boolean isComplete = true;

  EventStreamReader(
      SimulatedCluster cluster, int streamId, Checker checker, Consumer<JsonNode> eventConsumer) {
    this.cluster = cluster;
    this.streamId = streamId;
    this.checker = checker;
    this.eventConsumer = eventConsumer;
    pollCaches();
  }

  /** Returns false if retention has deleted an unread event, or the stream has a gap. */
  boolean isComplete() {
    return isComplete;
  }

  /**
   * Starts to read what is no longer cached, and returns a shard that has unread events, or null.
   */
  @Nullable String findUnreadShard() {
    String problem = null;
    Map<ShardId, Long> commitOffsets = new HashMap<>();
    for (Replica replica : listReplicasAhead()) {
      ShardId shardId = replica.getShardId();
      if (nextOffsets.getOrDefault(shardId, 0L) < replica.getLogStartOffset()) {
        isComplete = false;
        nextOffsets.put(shardId, replica.getLogStartOffset());
      } else {
        replica.readRecords(
            nextOffsets.getOrDefault(shardId, 0L),
            READ_BYTES,
            IoClass.HISTORICAL,
            new Scan(shardId));
      }
      commitOffsets.merge(shardId, replica.getCommitOffset(), Math::max);
      if (requiredOffsets == null
          || nextOffsets.getOrDefault(shardId, 0L) < requiredOffsets.getOrDefault(shardId, 0L)) {
        problem = "shard " + shardId + " is read up to offset=" + nextOffsets.get(shardId);
      }
    }
    if (requiredOffsets == null || problem == null) {
      requiredOffsets = commitOffsets;
    }
    return problem;
  }

  /** Reads from memory only, so that watching causes no disk access. */
  private void pollCaches() {
    cluster.getSimulator().schedule(POLL_INTERVAL, this::pollCaches);
    for (Replica replica : listReplicasAhead()) {
      long offset = nextOffsets.getOrDefault(replica.getShardId(), 0L);
      if (offset >= replica.getLogStartOffset() && offset < replica.getCommitOffset()) {
        replica.readCachedRecords(offset, Integer.MAX_VALUE, new Scan(replica.getShardId()));
      }
    }
  }

  private List<Replica> listReplicasAhead() {
    return cluster.getNodes().stream()
        .flatMap(
            node ->
                IntStream.range(0, cluster.getShape().sessionShardCount())
                    .mapToObj(index -> node.getReplica(new ShardId(streamId, index))))
        .filter(
            replica ->
                replica != null
                    && replica.canServeReads()
                    && replica.getCommitOffset()
                        > nextOffsets.getOrDefault(replica.getShardId(), 0L))
        .toList();
  }

  private final class Scan implements ReadListener {
    private final ShardId shardId;

    Scan(ShardId shardId) {
      this.shardId = shardId;
    }

    @Override
    public boolean visitEntry(Entry entry) {
      for (var record : MemoryRecords.readableRecords(entry.sliceRecords()).records()) {
        if (record.offset() == nextOffsets.getOrDefault(shardId, 0L)) {
          nextOffsets.put(shardId, record.offset() + 1);
          handleRecord(
              record.hasKey() ? Utils.utf8(record.key()) : null, Utils.utf8(record.value()));
        }
      }
      return true;
    }

    @Override
    public void onReadCompleted(long nextOffset) {}

    @Override
    public void onReadFailed() {}

    private void handleRecord(@Nullable String key, String value) {
      JsonNode event;
      try {
        event = JSON.readTree(value);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (event.path("event").asText().equals("gap")) {
        isComplete = false;
      } else if (isComplete) {
        checker.require(
            !event.hasNonNull("client_id") || event.get("client_id").asText().equals(key),
            event,
            " has key=",
            key);
        eventConsumer.accept(event);
      }
    }
  }
}
