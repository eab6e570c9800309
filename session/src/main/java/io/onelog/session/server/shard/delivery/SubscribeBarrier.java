package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.StartPosition;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.routing.StreamInterests;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.SessionOperation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The wait that precedes a subscription. A subscription starts at the shard's cursors, so it stores
 * no offsets: its filter waits until routing has passed everything acknowledged before it arrived,
 * in each stream that it overlaps.
 */
public final class SubscribeBarrier {
  /**
   * What a barrier has found.
   *
   * @param streamsByFilter the streams that each filter overlaps
   * @param skippedSources the unavailable shards that the barrier did not wait for
   */
  public record Result(
      Map<String, List<StreamInterest>> streamsByFilter, Set<ShardId> skippedSources) {
    List<StreamInterest> getStreams(String filter) {
      return streamsByFilter.getOrDefault(filter, List.of());
    }

    /**
     * Returns the skipped shards of the streams of {@code filter}. A Kafka producer can write its
     * key to any.
     */
    List<ShardId> listSkippedSources(String filter) {
      return listSkippedSources(filter, stream -> IntStream.range(0, stream.getShardCount()));
    }

    private List<ShardId> listSkippedSources(
        String filter, Function<StreamInterest, IntStream> shardIndexes) {
      return skippedSources.isEmpty()
          ? List.of()
          : getStreams(filter).stream()
              .flatMap(
                  stream ->
                      shardIndexes
                          .apply(stream)
                          .mapToObj(index -> new ShardId(stream.getStreamId(), index)))
              .filter(skippedSources::contains)
              .toList();
    }

    /** Returns the skipped shards that the keys of {@code filter} hash to. */
    List<ShardId> listSkippedKeySources(String filter) {
      return listSkippedSources(filter, stream -> stream.streamKeyShards(filter));
    }

    /** Returns the operation, if any, that must follow a new subscription to {@code filter}. */
    public Optional<SessionOperation> createDeferStart(
        SessionShardContext context, long sessionId, String filter) {
      List<ShardId> sources = listSkippedSources(filter);
      if (sources.isEmpty()) {
        return Optional.empty();
      }
      Map<ShardId, StartPosition> positions = new LinkedHashMap<>();
      sources.forEach(source -> positions.put(source, context.router().getStartPosition(source)));
      return Optional.of(new SessionOperation.DeferStart(sessionId, filter, positions));
    }
  }

  private final StreamInterests interests;
  private final StreamCursors cursors;
  private final List<String> filters;
  private final BooleanSupplier isNeeded;
  private final Consumer<Result> onPassed;
  private final Map<String, List<StreamInterest>> streamsByFilter = new LinkedHashMap<>();
  private final SortedSet<Integer> streamIds = new TreeSet<>();
  private final Set<ShardId> skippedSources = new HashSet<>();
  private final int nextStreamId;
  private final List<Integer> deletedBuiltInStreamIds;
  private int remainingCount;

  /** Creates a barrier that gives {@code onPassed} its result, if {@code isNeeded} still holds. */
  public SubscribeBarrier(
      StreamInterests interests,
      StreamCursors cursors,
      List<String> filters,
      BooleanSupplier isNeeded,
      Consumer<Result> onPassed) {
    this.interests = interests;
    this.cursors = cursors;
    this.filters = filters;
    this.isNeeded = isNeeded;
    this.onPassed = onPassed;
    nextStreamId = interests.getNextStreamId();
    deletedBuiltInStreamIds = interests.getDeletedBuiltInStreamIds();
  }

  public void start() {
    for (String filter : filters) {
      List<StreamInterest> streams = interests.reserveFilter(filter);
      streamsByFilter.put(filter, streams);
      streams.forEach(stream -> streamIds.add(stream.getStreamId()));
    }
    remainingCount = streamIds.size() + 1;
    for (int streamId : streamIds) {
      cursors.pinStream(streamId, 1);
      cursors.awaitBarrier(streamId, this::countStream);
    }
    countStream(List.of());
  }

  private void countStream(List<ShardId> skipped) {
    skippedSources.addAll(skipped);
    if (--remainingCount > 0) {
      return;
    }
    if (isNeeded.getAsBoolean()
        && (nextStreamId != interests.getNextStreamId()
            || !deletedBuiltInStreamIds.equals(interests.getDeletedBuiltInStreamIds()))) {
      // Topics have moved to another stream meanwhile, and the filters need a barrier there too.
      new SubscribeBarrier(interests, cursors, filters, isNeeded, onPassed).start();
    } else if (isNeeded.getAsBoolean()) {
      skippedSources.removeIf(source -> interests.findInterest(source.streamId()) == null);
      onPassed.accept(new Result(streamsByFilter, skippedSources));
    }
    filters.forEach(interests::releaseFilter);
    streamIds.forEach(streamId -> cursors.pinStream(streamId, -1));
  }
}
