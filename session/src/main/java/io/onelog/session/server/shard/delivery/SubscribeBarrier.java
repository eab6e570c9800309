package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.routing.StreamInterests;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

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
   * @param skippedSources the shards that did not answer the barrier, and so may have retained
   *     messages
   */
  public record Result(
      Map<String, List<StreamInterest>> streamsByFilter, Set<ShardId> skippedSources) {
    List<StreamInterest> getStreams(String filter) {
      return streamsByFilter.getOrDefault(filter, List.of());
    }

    /** Returns the skipped shards that the keys of {@code filter} hash to. */
    List<ShardId> listSkippedKeySources(String filter) {
      return skippedSources.isEmpty()
          ? List.of()
          : getStreams(filter).stream()
              .flatMap(
                  stream ->
                      stream
                          .streamKeyShards(filter)
                          .mapToObj(index -> new ShardId(stream.getStreamId(), index)))
              .filter(skippedSources::contains)
              .toList();
    }
  }

  private final StreamInterests interests;
  private final StreamCursors cursors;
  private final List<String> filters;
  private final Predicate<String> isNewFilter;
  private final BooleanSupplier isNeeded;
  private final Consumer<Result> onPassed;
  private final Map<String, List<StreamInterest>> streamsByFilter = new LinkedHashMap<>();
  private final SortedSet<Integer> streamIds = new TreeSet<>();
  private final Set<ShardId> skippedSources = new HashSet<>();
  private final int nextStreamId;
  private final int routingVersion;
  private final List<Integer> deletedBuiltInStreamIds;
  private int remainingCount;

  /**
   * Creates a barrier that gives {@code onPassed} its result, if {@code isNeeded} still holds. Only
   * a filter that {@code isNewFilter} waits for unavailable shards.
   */
  public SubscribeBarrier(
      StreamInterests interests,
      StreamCursors cursors,
      List<String> filters,
      Predicate<String> isNewFilter,
      BooleanSupplier isNeeded,
      Consumer<Result> onPassed) {
    this.interests = interests;
    this.cursors = cursors;
    this.filters = filters;
    this.isNewFilter = isNewFilter;
    this.isNeeded = isNeeded;
    this.onPassed = onPassed;
    nextStreamId = interests.getNextStreamId();
    routingVersion = interests.getRoutingVersion();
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
    if (--remainingCount == 0) {
      Result result = new Result(streamsByFilter, skippedSources);
      List<ShardId> awaitedSources =
          filters.stream()
              .filter(isNewFilter)
              .flatMap(filter -> result.getStreams(filter).stream())
              .distinct()
              .flatMap(
                  stream ->
                      skippedSources.stream()
                          .filter(source -> source.streamId() == stream.getStreamId()))
              .toList();
      cursors.getSkippedSourceWaiter().awaitSources(awaitedSources, isNeeded, this::finishBarrier);
    }
  }

  private void finishBarrier() {
    if (isNeeded.getAsBoolean()
        && (nextStreamId != interests.getNextStreamId()
            || routingVersion != interests.getRoutingVersion()
            || !deletedBuiltInStreamIds.equals(interests.getDeletedBuiltInStreamIds()))) {
      // Topics have moved to another stream or shard meanwhile, and the filters need a barrier
      // there too.
      new SubscribeBarrier(interests, cursors, filters, isNewFilter, isNeeded, onPassed).start();
    } else if (isNeeded.getAsBoolean()) {
      skippedSources.removeIf(source -> interests.findInterest(source.streamId()) == null);
      onPassed.accept(new Result(streamsByFilter, skippedSources));
    }
    filters.forEach(interests::releaseFilter);
    streamIds.forEach(streamId -> cursors.pinStream(streamId, -1));
  }
}
