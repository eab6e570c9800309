package io.onelog.session.server.routing;

import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.KeyHashes;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.stream.mapping.KeyEncoding;
import io.onelog.stream.mapping.Partitioner;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * The keys of one stream that a node's subscriptions name, and the session shards that hold them.
 */
public final class StreamInterest {
  /** Stands for the session shard of a filter that is not a subscription yet. */
  static final int RESERVED = -1;

  private static final int SESSION_FILTER_BUCKETS = 4096;

  private final int streamId;
  private final int shardCount;
  private final StreamMatcher matcher;
  private final int bucketCount;
  private final int version;
  private final Int2IntCounterMap filterCountsBySessionShard = new Int2IntCounterMap(0);
  private final Int2IntCounterMap filterCountsByBucket = new Int2IntCounterMap(0);
  private final BitSet buckets = new BitSet();
  private int anyKeyFilterCount;
  private long filterVersion;

  /** Whether some subscriptions are not counted yet. Any shard and any key may then be needed. */
  private boolean counting;

  StreamInterest(
      int streamId,
      int shardCount,
      StreamMatcher matcher,
      int bucketCount,
      int version,
      long filterVersion) {
    this.version = version;
    this.streamId = streamId;
    this.shardCount = shardCount;
    this.matcher = matcher;
    this.bucketCount = bucketCount;
    this.filterVersion = filterVersion;
  }

  public int getStreamId() {
    return streamId;
  }

  public int getShardCount() {
    return shardCount;
  }

  public boolean isCatchAll() {
    return matcher.getTemplate().isCatchAll();
  }

  /** Returns whether a subscription in session shard {@code shardIndex} may overlap the stream. */
  public boolean hasSubscribers(int shardIndex) {
    return counting || filterCountsBySessionShard.get(shardIndex) > 0;
  }

  /** Returns a filter for the keys of one session's {@code subscriptions}. */
  public KeyFilter createKeyFilter(List<ActiveSubscription> subscriptions) {
    StreamInterest session =
        new StreamInterest(streamId, shardCount, matcher, SESSION_FILTER_BUCKETS, 0, 0);
    for (ActiveSubscription subscription : subscriptions) {
      String filter = subscription.getFilter();
      session.countFilter(filter, StreamMatcher.splitLevels(filter), RESERVED, 1);
    }
    return session.getKeyFilter();
  }

  /** Returns the indexes of the shards that the keys of an overlapping {@code filter} hash to. */
  public IntStream streamKeyShards(String filter) {
    String keyText = matcher.findKeyText(filter, StreamMatcher.splitLevels(filter));
    return keyText == null
        ? IntStream.range(0, shardCount)
        : IntStream.of(
            Partitioner.selectShard(
                KeyEncoding.forTemplate(matcher.getTemplate()).decode(keyText), shardCount));
  }

  /** Returns the number of the change of streams that created this interest. */
  int getVersion() {
    return version;
  }

  void setCounting(boolean counting) {
    this.counting = counting;
    filterVersion++;
  }

  StreamMatcher getMatcher() {
    return matcher;
  }

  /** Returns a number that changes whenever {@link #getKeyFilter} does. */
  long getFilterVersion() {
    return filterVersion;
  }

  KeyFilter getKeyFilter() {
    return counting || anyKeyFilterCount > 0
        ? KeyFilter.ALL_KEYS
        : new KeyFilter(bucketCount, buckets.toLongArray());
  }

  /** Adds {@code delta}, 1 or -1, to the counts of {@code filter} if it overlaps the stream. */
  void countFilter(String filter, String[] filterLevels, int sessionShardIndex, int delta) {
    if (!matcher.overlapsFilter(filterLevels)) {
      return;
    }
    filterCountsBySessionShard.addAndGet(sessionShardIndex, delta);
    String keyText = matcher.findKeyText(filter, filterLevels);
    int count;
    if (keyText == null) {
      anyKeyFilterCount += delta;
      count = anyKeyFilterCount;
    } else {
      int bucket =
          KeyFilter.getBucket(KeyHashes.hashKeyText(matcher.getTemplate(), keyText), bucketCount);
      count = filterCountsByBucket.addAndGet(bucket, delta);
      buckets.set(bucket, count > 0);
    }
    if (count == 0 || count == delta) {
      filterVersion++;
    }
  }
}
