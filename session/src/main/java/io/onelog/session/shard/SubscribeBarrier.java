package io.onelog.session.shard;

import io.onelog.session.routing.StreamInterest;
import io.onelog.session.routing.StreamInterests;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The wait that precedes a subscription. A subscription starts at the shard's cursors, so it stores
 * no offsets: its filter waits until routing has passed everything acknowledged before it arrived,
 * in each stream that it overlaps.
 */
final class SubscribeBarrier {
  private final StreamInterests interests;
  private final StreamCursors cursors;
  private final List<String> filters;
  private final BooleanSupplier isNeeded;
  private final Consumer<Map<String, List<StreamInterest>>> onPassed;
  private final Map<String, List<StreamInterest>> streamsByFilter = new LinkedHashMap<>();
  private final SortedSet<Integer> streamIds = new TreeSet<>();
  private final int nextStreamId;
  private int remainingCount;

  /**
   * Creates a barrier that gives {@code onPassed} the streams that each filter overlaps, if {@code
   * isNeeded} still holds.
   */
  SubscribeBarrier(
      StreamInterests interests,
      StreamCursors cursors,
      List<String> filters,
      BooleanSupplier isNeeded,
      Consumer<Map<String, List<StreamInterest>>> onPassed) {
    this.interests = interests;
    this.cursors = cursors;
    this.filters = filters;
    this.isNeeded = isNeeded;
    this.onPassed = onPassed;
    nextStreamId = interests.getNextStreamId();
  }

  void start() {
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
    countStream();
  }

  private void countStream() {
    if (--remainingCount > 0) {
      return;
    }
    if (isNeeded.getAsBoolean() && nextStreamId != interests.getNextStreamId()) {
      // A stream was created meanwhile, and the filters need a barrier there too.
      new SubscribeBarrier(interests, cursors, filters, isNeeded, onPassed).start();
    } else if (isNeeded.getAsBoolean()) {
      onPassed.accept(streamsByFilter);
    }
    filters.forEach(interests::releaseFilter);
    streamIds.forEach(streamId -> cursors.pinStream(streamId, -1));
  }
}
