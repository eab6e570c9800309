package io.onelog.server.api;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamInfo;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.ReadPosition;
import io.onelog.server.admin.TimeRange;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed records from the leaders of a stream's shards, or else their followers. It keeps
 * no state.
 */
public final class ReadRoutes {
  private static final int MAX_RECORDS_PER_NODE = 2000;

  /** A page takes no further node's records beyond this size. The next page reads them. */
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** Bounds the answers in memory, however many nodes the cluster has. */
  private static final int MAX_QUERIES_IN_FLIGHT = 8;

  /** The leader, which may be absent, and three in-sync replicas. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /**
   * The body of {@code POST /v1/streams/NAME/read}.
   *
   * @param offsets by shard index, where to start; -1 is the end, and -1-N is N records before it.
   *     If null, every shard starts at {@code defaultOffset}.
   * @param topicFilter an MQTT filter that the records must match
   * @param key the key that the records must have
   * @param sinceMs the least timestamp of the records
   * @param untilMs the exclusive upper bound of their timestamps
   */
  public record ReadRequest(
      @Nullable Map<Integer, ReadPosition> offsets,
      long defaultOffset,
      @Nullable String topicFilter,
      @Nullable Bytes key,
      @Nullable Long sinceMs,
      @Nullable Long untilMs) {
    public ReadRequest {
      if (topicFilter != null && !TopicFilter.isValid(topicFilter)) {
        throw new IllegalArgumentException("topic_filter is not an MQTT topic filter");
      }
      if (offsets != null && offsets.values().stream().anyMatch(Objects::isNull)) {
        throw new IllegalArgumentException("offsets must not contain null");
      }
      if (sinceMs != null && untilMs != null && sinceMs > untilMs) {
        throw new IllegalArgumentException(
            "since_ms=%d exceeds until_ms=%d".formatted(sinceMs, untilMs));
      }
    }

    private @Nullable TimeRange createTimeRange() {
      return sinceMs == null && untilMs == null
          ? null
          : new TimeRange(
              Objects.requireNonNullElse(sinceMs, Long.MIN_VALUE),
              Objects.requireNonNullElse(untilMs, Long.MAX_VALUE));
    }
  }

  /**
   * One page of records: in log order within a shard, and otherwise by timestamp.
   *
   * @param streamId differs between pages if the stream was deleted and created again
   * @param shardCount rises if the stream grows. A reader of all shards adds the new ones at offset
   *     0.
   * @param nextOffsets the {@code offsets} of the next request
   * @param isAtEnd whether every shard was read to its end
   * @param unavailableShards shards that could not be read, whose offsets are unchanged
   */
  public record Page(
      int streamId,
      int shardCount,
      List<RecordView> records,
      Map<Integer, ReadPosition> nextOffsets,
      boolean isAtEnd,
      List<Integer> unavailableShards) {}

  private final ApiContext context;

  ReadRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addQueryRoute(
        "/v1/streams/{name}/read",
        Permission.AUTHENTICATED,
        context.confirmAbsence(this::readPage));
  }

  private Page readPage(ApiRequest request) {
    String name = request.getAuthorizedName("name", Permission.READ_STREAM);
    ReadRequest read = request.readBody(ReadRequest.class);
    if (read.createTimeRange() != null) {
      context.requireVersion(ClusterVersion.V3, "a read by time");
    }
    StreamInfo stream = StreamNames.requireStream(context.mainLoop().getMetadata(), name);
    Map<Integer, ReadPosition> offsets = resolveOffsets(stream, read);
    Map<Integer, ReadPosition> startOffsets = Map.copyOf(offsets);
    Set<Integer> unavailableShards = new TreeSet<>(offsets.keySet());
    List<QueryResult.StoredRecord> records = new ArrayList<>();
    long pageBytes = 0;
    boolean isAtEnd = true;
    Set<Integer> failedNodeIds = new HashSet<>(Set.of(ShardInfo.NO_NODE));
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !unavailableShards.isEmpty(); attempt++) {
      Map<Integer, ReadPosition> unreadOffsets = new TreeMap<>(offsets);
      unreadOffsets.keySet().retainAll(unavailableShards);
      Map<Integer, Query.ReadRecords> queries = createQueries(stream, unreadOffsets, read, attempt);
      queries.keySet().removeAll(failedNodeIds);
      // A random order starves no node's shards.
      List<Integer> nodeIds = new ArrayList<>(queries.keySet());
      Collections.shuffle(nodeIds);
      for (List<Integer> batch :
          nodeIds.stream().gather(Gatherers.windowFixed(MAX_QUERIES_IN_FLIGHT)).toList()) {
        Map<Integer, Query> batchQueries = new TreeMap<>(queries);
        batchQueries.keySet().retainAll(batch);
        Map<Integer, QueryResult> answers =
            pageBytes < MAX_PAGE_BYTES ? context.queries().queryNodes(batchQueries) : Map.of();
        for (int nodeId : batch) {
          if (pageBytes >= MAX_PAGE_BYTES) {
            unavailableShards.removeAll(requireNonNull(queries.get(nodeId)).offsets().keySet());
            isAtEnd = false;
          } else if (answers.get(nodeId) instanceof QueryResult.Records part) {
            records.addAll(part.records());
            pageBytes += part.records().stream().mapToLong(ReadRoutes::measureRecord).sum();
            offsets.putAll(part.nextOffsets());
            unavailableShards.removeAll(part.nextOffsets().keySet());
            isAtEnd &= part.isAtEnd();
          } else {
            failedNodeIds.add(nodeId);
          }
        }
      }
    }
    for (int index : listChildrenAheadOfParents(stream.getRouting(), offsets)) {
      // The next page reads them again.
      if (records.removeIf(record -> record.shardIndex() == index)) {
        offsets.put(index, requireNonNull(startOffsets.get(index)));
        isAtEnd = false;
      }
    }
    return new Page(
        stream.id(),
        stream.getShardCount(),
        mergeByTimestamp(records, stream.getRouting()),
        offsets,
        isAtEnd && unavailableShards.isEmpty(),
        List.copyOf(unavailableShards));
  }

  private static long measureRecord(QueryResult.StoredRecord stored) {
    return Stream.concat(
            Stream.of(stored.key(), stored.value()),
            stored.headers().stream().map(QueryResult.StoredHeader::value))
        .mapToLong(field -> field == null ? 0 : field.length)
        .sum();
  }

  /** Returns the shards whose keys may have older records that the read has yet to reach. */
  private static List<Integer> listChildrenAheadOfParents(
      ShardRouting routing, Map<Integer, ReadPosition> nextOffsets) {
    return nextOffsets.keySet().stream()
        .filter(
            index ->
                routing.listAncestors(index).stream()
                    .anyMatch(parent -> isBeforeHandoff(parent, nextOffsets.get(parent.index()))))
        .toList();
  }

  private static boolean isBeforeHandoff(
      ShardRouting.Parent parent, @Nullable ReadPosition position) {
    return position != null
        && (parent.handoffOffset() == GrowthStep.PENDING
            || position.offset() < parent.handoffOffset());
  }

  private static Map<Integer, ReadPosition> resolveOffsets(StreamInfo stream, ReadRequest read) {
    Map<Integer, ReadPosition> offsets = new TreeMap<>();
    if (read.offsets() == null) {
      for (int index = 0; index < stream.getShardCount(); index++) {
        offsets.put(index, ReadPosition.ofOffset(read.defaultOffset()));
      }
    } else {
      offsets.putAll(read.offsets());
    }
    for (int index : offsets.keySet()) {
      if (stream.getShard(index) == null) {
        throw new ApiException(
            Code.NOT_FOUND, "stream '%s' has no shard %d".formatted(stream.name(), index));
      }
    }
    return offsets;
  }

  private static Map<Integer, Query.ReadRecords> createQueries(
      StreamInfo stream, Map<Integer, ReadPosition> offsets, ReadRequest read, int attempt) {
    Map<Integer, Map<Integer, ReadPosition>> offsetsByNode = new TreeMap<>();
    offsets.forEach(
        (index, offset) ->
            offsetsByNode
                .computeIfAbsent(
                    selectReplica(stream.shards().get(index), attempt), _ -> new TreeMap<>())
                .put(index, offset));
    byte[] key = read.key() == null ? null : read.key().decodeBytes();
    Map<Integer, Query.ReadRecords> queries = new TreeMap<>();
    offsetsByNode.forEach(
        (nodeId, part) ->
            queries.put(
                nodeId,
                new Query.ReadRecords(
                    stream.id(),
                    part,
                    read.topicFilter(),
                    key,
                    MAX_RECORDS_PER_NODE,
                    read.createTimeRange())));
    return queries;
  }

  /** Returns the leader for the first attempt, and then each other in-sync replica. */
  private static int selectReplica(ShardInfo shard, int attempt) {
    return Stream.concat(Stream.of(shard.leaderId()), shard.isr().stream())
        .distinct()
        .skip(attempt)
        .findFirst()
        .orElse(ShardInfo.NO_NODE);
  }

  /**
   * Producers choose timestamps, so the sort key is the greatest one so far in the shard, and in
   * its ancestors before their hand-offs.
   */
  private static List<RecordView> mergeByTimestamp(
      List<QueryResult.StoredRecord> records, ShardRouting routing) {
    record SortedRecord(long sortKey, QueryResult.StoredRecord stored) {}
    Map<Integer, Long> maxTimestamps = new HashMap<>();
    List<SortedRecord> sorted = new ArrayList<>();
    // An ancestor has a lower index.
    records.sort(Comparator.comparingInt(QueryResult.StoredRecord::shardIndex));
    for (QueryResult.StoredRecord stored : records) {
      if (!maxTimestamps.containsKey(stored.shardIndex())) {
        List<ShardRouting.Parent> ancestors = routing.listAncestors(stored.shardIndex());
        maxTimestamps.put(
            stored.shardIndex(),
            sorted.stream()
                .filter(
                    older ->
                        ancestors.stream()
                            .anyMatch(
                                parent ->
                                    parent.index() == older.stored().shardIndex()
                                        && older.stored().offset() < parent.handoffOffset()))
                .mapToLong(SortedRecord::sortKey)
                .reduce(Long.MIN_VALUE, Math::max));
      }
      long sortKey = maxTimestamps.merge(stored.shardIndex(), stored.timestampMs(), Math::max);
      sorted.add(new SortedRecord(sortKey, stored));
    }
    sorted.sort(Comparator.comparingLong(SortedRecord::sortKey));
    return sorted.stream().map(item -> RecordView.describeRecord(item.stored())).toList();
  }
}
