package io.onelog.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.ReadPosition;
import io.onelog.server.admin.TimeRange;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A replay, a lookup by time and a search by key each omit no record above the log start, in
 * whichever tier it is. The checker runs the searches itself, on leaders and followers.
 */
final class HistoryReadChecker extends Checker {
  private static final Duration SEARCH_INTERVAL = Duration.ofMillis(400);
  private static final int MAX_PAGE_COUNT = 4;

  private record SeenRecord(long offset, long timestamp, SimulatedMessage message) {}

  private record Search(
      TopicPartition partition, @Nullable String key, TimeRange range, int maxRecordCount) {
    boolean selects(SeenRecord record) {
      return (key == null || key.equals(record.message().getOrigin().key()))
          && record.timestamp() >= range.sinceMillis()
          && record.timestamp() < range.untilMillis();
    }
  }

  private final History history;
  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<TopicPartition, NavigableMap<Long, SeenRecord>> logs = new HashMap<>();
  private final Map<ShardId, Long> startOffsets = new HashMap<>();
  private final NodeQueries queries;
  private Event.@Nullable RecordSeen lastSeen;

  HistoryReadChecker(
      History history, SimulatedCluster cluster, NodeQueries queries, Coverage coverage) {
    super("history-reads");
    this.history = history;
    this.cluster = cluster;
    this.queries = queries;
    this.coverage = coverage;
    cluster.addCommitObserver((_, replica) -> observeStartOffset(replica));
    if (cluster.getShape().searchesRecords()) {
      cluster.getSimulator().schedule(SEARCH_INTERVAL, this::startSearch);
    }
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.RecordSeen seen -> lastSeen = seen;
      case Event.TimestampSeen(SimulatedMessage message, long timestamp)
          when lastSeen != null && lastSeen.message().equals(message) ->
          getLog(lastSeen.partition())
              .put(lastSeen.offset(), new SeenRecord(lastSeen.offset(), timestamp, message));
      case Event.Replayed replay -> {
        coverage.increment("history.replays_checked");
        checkComplete(
            replay,
            replay.partition(),
            replay.startOffset(),
            replay.endOffset(),
            _ -> true,
            replay.offsets());
      }
      case Event.OffsetListedByTime listed -> {
        coverage.increment("history.time_lookups_checked");
        Predicate<SeenRecord> isRecent = record -> record.timestamp() >= listed.timestampMillis();
        checkComplete(listed, listed.partition(), 0, listed.offset(), isRecent, List.of());
        SeenRecord found = getLog(listed.partition()).get(listed.offset());
        require(
            !listed.isFound() || found == null || isRecent.test(found), listed, " gave ", found);
      }
      default -> {}
    }
  }

  /** Requires that {@code offsets} has each record of a range that {@code filter} accepts. */
  private void checkComplete(
      Object read,
      TopicPartition partition,
      long startOffset,
      long endOffset,
      Predicate<SeenRecord> filter,
      List<Long> offsets) {
    ShardId shardId = findShardId(partition);
    if (shardId == null) {
      return;
    }
    for (SimulatedNode node : cluster.getNodes()) {
      observeStartOffset(node.getReplica(shardId));
    }
    long fromOffset = Math.max(startOffset, startOffsets.getOrDefault(shardId, 0L));
    for (SeenRecord record :
        getLog(partition).subMap(fromOffset, Math.max(fromOffset, endOffset)).values()) {
      require(!filter.test(record) || offsets.contains(record.offset()), read, " omits ", record);
    }
  }

  /** Returns null while no running node has the metadata. */
  private @Nullable ShardId findShardId(TopicPartition partition) {
    StreamInfo stream = cluster.getMetadata().getStreamByName(partition.topic());
    return stream == null ? null : new ShardId(stream.id(), partition.partition());
  }

  private void observeStartOffset(@Nullable Replica replica) {
    if (replica != null) {
      startOffsets.merge(replica.getShardId(), replica.getLogStartOffset(), Math::max);
    }
  }

  private void startSearch() {
    cluster.getSimulator().schedule(SEARCH_INTERVAL, this::startSearch);
    TopicPartition partition = Draws.drawElement(random, cluster.getShape().getPartitions());
    NavigableMap<Long, SeenRecord> log = getLog(partition);
    if (log.isEmpty()) {
      return;
    }
    SeenRecord sample = log.ceilingEntry(random.nextLong(log.lastKey() + 1)).getValue();
    long durationMillis = Draws.drawValue(random, 1, 500, 5_000, 100_000);
    long sinceMillis = sample.timestamp() - random.nextLong(durationMillis);
    readPage(
        new Search(
            partition,
            Draws.drawChance(random, 80) ? sample.message().getOrigin().key() : null,
            new TimeRange(sinceMillis, sinceMillis + durationMillis),
            Draws.drawValue(random, 3, 2_000)),
        0,
        MAX_PAGE_COUNT);
  }

  /** Each page goes to a random node. */
  private void readPage(Search search, long offset, int remainingPageCount) {
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE));
    ShardId shardId = findShardId(search.partition());
    if (shardId == null) {
      return;
    }
    Query query =
        new Query.ReadRecords(
            shardId.streamId(),
            Map.of(shardId.index(), ReadPosition.ofOffset(offset)),
            null,
            search.key() == null ? null : search.key().getBytes(UTF_8),
            search.maxRecordCount(),
            search.range());
    queries.sendQuery(
        node,
        query,
        result -> {
          if (result instanceof QueryResult.Records page) {
            checkPage(search, offset, page, remainingPageCount);
          }
        });
  }

  private void checkPage(
      Search search, long offset, QueryResult.Records page, int remainingPageCount) {
    ReadPosition next = page.nextOffsets().get(search.partition().partition());
    long endOffset = next == null ? offset : next.offset();
    long minOffset = offset;
    for (QueryResult.StoredRecord stored : page.records()) {
      byte[] value = stored.value();
      SeenRecord record =
          new SeenRecord(
              stored.offset(),
              stored.timestampMs(),
              history.findMessage("search", ByteBuffer.wrap(value == null ? new byte[0] : value)));
      require(
          record.offset() >= minOffset
              && record.offset() < endOffset
              && search.selects(record)
              && record.equals(getLog(search.partition()).getOrDefault(record.offset(), record)),
          search,
          " gave ",
          record);
      minOffset = record.offset() + 1;
      coverage.increment("history.searched_records_checked");
    }
    List<Long> offsets = page.records().stream().map(QueryResult.StoredRecord::offset).toList();
    checkComplete(search, search.partition(), offset, endOffset, search::selects, offsets);
    if (!page.isAtEnd() && remainingPageCount > 1) {
      readPage(search, endOffset, remainingPageCount - 1);
    }
  }

  private NavigableMap<Long, SeenRecord> getLog(TopicPartition partition) {
    return logs.computeIfAbsent(partition, _ -> new TreeMap<>());
  }
}
