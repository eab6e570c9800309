package io.onelog.session.server.routing;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.server.state.FilterShapeLimit;
import io.onelog.session.server.state.SubscriptionIndex;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link StreamInterest} per stream in step with the loop's subscriptions and metadata. */
public final class StreamInterests {
  private final SubscriptionCounter counter;
  private final int keyBucketCount;
  private final RandomGenerator random;
  private final SortedMap<Integer, StreamInterest> interests = new TreeMap<>();
  private final Map<String, Integer> reservationCounts = new HashMap<>();
  private final FilterShapeLimit shapeLimit = new FilterShapeLimit();
  private final KeyCounts.Quota keyQuota = new KeyCounts.Quota();
  private int nextStreamId;
  private int streamCount;
  private int routingVersion;
  private boolean hasGrownStream;
  private List<Integer> deletedBuiltInStreamIds = List.of();

  StreamInterests(EventLoop loop, SubscriptionIndex index, int keyBucketCount) {
    this.keyBucketCount = keyBucketCount;
    random = loop.getRandom();
    counter = new SubscriptionCounter(loop, index, interests.values());
    index.setListener(
        (subscription, delta) -> {
          shapeLimit.countFilter(subscription.getFilter(), delta);
          keyQuota.countSubscription(delta);
          counter.countSubscription(subscription, delta);
        });
  }

  public FilterShapeLimit getShapeLimit() {
    return shapeLimit;
  }

  /** Returns the known streams, in id order. */
  public Collection<StreamInterest> getInterests() {
    return interests.values();
  }

  /** Returns the interest in {@code streamId}, unless that stream is deleted or not known yet. */
  public @Nullable StreamInterest findInterest(int streamId) {
    return interests.get(streamId);
  }

  /** Returns the interest in the catch-all stream, unless that is not known yet. */
  public @Nullable StreamInterest findCatchAll() {
    return interests.values().stream().filter(StreamInterest::isCatchAll).findFirst().orElse(null);
  }

  /** Returns the id below which every stream is either known or deleted. */
  public int getNextStreamId() {
    return nextStreamId;
  }

  /** Returns a number that changes when a stream starts or finishes growing. */
  public int getRoutingVersion() {
    return routingVersion;
  }

  /** Returns false only if no stream has ever got more shards. */
  public boolean hasGrownStream() {
    return hasGrownStream;
  }

  /** See {@link ClusterMetadata#getDeletedBuiltInStreamIds}. */
  public List<Integer> getDeletedBuiltInStreamIds() {
    return deletedBuiltInStreamIds;
  }

  /**
   * Adds the keys of {@code filter} to every later poll, until {@link #releaseFilter}, and returns
   * the streams that it overlaps.
   */
  public List<StreamInterest> reserveFilter(String filter) {
    reservationCounts.merge(filter, 1, Integer::sum);
    countFilter(interests.values(), filter, 1);
    shapeLimit.countFilter(filter, 1);
    String[] levels = StreamMatcher.splitLevels(filter);
    return interests.values().stream()
        .filter(interest -> interest.getMatcher().overlapsFilter(levels))
        .toList();
  }

  /** Ends one reservation of {@code filter}. */
  public void releaseFilter(String filter) {
    reservationCounts.computeIfPresent(filter, (_, count) -> count == 1 ? null : count - 1);
    countFilter(interests.values(), filter, -1);
    shapeLimit.countFilter(filter, -1);
  }

  /** Adds and removes streams to match {@code metadata}, and returns whether any changed. */
  boolean updateStreams(ClusterMetadata metadata) {
    interests.values().stream()
        .filter(interest -> metadata.isStreamDeleted(interest.getStreamId()))
        .forEach(StreamInterest::close);
    boolean removed = interests.keySet().removeIf(metadata::isStreamDeleted);
    if (!removed
        && nextStreamId == metadata.getNextStreamId()
        && streamCount == metadata.getStreams().size()) {
      return false;
    }
    nextStreamId = metadata.getNextStreamId();
    streamCount = metadata.getStreams().size();
    deletedBuiltInStreamIds = metadata.getDeletedBuiltInStreamIds();
    StreamInfo sessionStream = metadata.getSessionStream();
    int sessionShardCount = sessionStream == null ? 0 : sessionStream.getShardCount();
    List<StreamInterest> added = new ArrayList<>();
    for (StreamInfo stream : metadata.getStreams()) {
      // Only the catch-all stream's matcher depends on other streams.
      StreamInterest known = interests.get(stream.id());
      if (known != null && !known.isCatchAll()) {
        continue;
      }
      StreamMatcher matcher = new StreamMatcher(stream, metadata);
      if (!stream.isInternal() && (known == null || !known.getMatcher().isEquivalentTo(matcher))) {
        if (known != null) {
          known.close();
        }
        // A random first filter id cannot be mistaken for one that a source remembers.
        added.add(
            new StreamInterest(
                stream.id(),
                stream.getRouting(),
                matcher,
                new KeyRegistrar(sessionShardCount, keyBucketCount, keyQuota, random.nextLong()),
                counter.getNextVersion()));
      }
    }
    added.forEach(interest -> interests.put(interest.getStreamId(), interest));
    hasGrownStream |= added.stream().anyMatch(interest -> !interest.getRouting().steps().isEmpty());
    counter.countSubscriptions(added);
    reservationCounts.forEach((filter, count) -> countFilter(added, filter, count));
    return true;
  }

  /** Takes the routing of {@code stream}, and returns whether a growth has started or finished. */
  boolean updateRouting(StreamInfo stream) {
    StreamInterest interest = interests.get(stream.id());
    if (interest == null) {
      return false;
    }
    boolean hasChanged =
        interest.getRouting().shardCount() != stream.getShardCount()
            || interest.getShardCount() != stream.getRouting().getSettledShardCount();
    interest.setRouting(stream.getRouting());
    hasGrownStream |= hasChanged;
    routingVersion += hasChanged ? 1 : 0;
    return hasChanged;
  }

  private static void countFilter(Collection<StreamInterest> streams, String filter, int delta) {
    String[] levels = StreamMatcher.splitLevels(filter);
    for (StreamInterest interest : streams) {
      interest.countFilter(filter, levels, KeyRegistrar.RESERVED, delta);
    }
  }
}
