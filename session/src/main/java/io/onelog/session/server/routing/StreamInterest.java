package io.onelog.session.server.routing;

import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.TopicTemplate;
import io.onelog.session.server.protocol.KeyHashes;
import io.onelog.session.server.protocol.KeyRegistration;
import io.onelog.session.server.protocol.TopicLevels;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.stream.mapping.KeyEncoding;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.record.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one stream that a shard loop's subscriptions name, and the session shards that hold
 * them.
 */
public final class StreamInterest {

  private final int streamId;

  private final StreamMatcher matcher;
  private final KeyRegistrar keys;
  private final int version;

  /** The session shards that get each record whose home they are, whether or not it matches. */
  private final BitSet reportingShards = new BitSet();

  private ShardRouting routing;

  /** By shard index; empty until the stream has grown. */
  private List<List<ShardRouting.Parent>> ancestors = List.of();

  private int shardCount;

  /** Whether some subscriptions are not counted yet. Any shard and any key may then be needed. */
  private boolean counting;

  StreamInterest(
      int streamId, ShardRouting routing, StreamMatcher matcher, KeyRegistrar keys, int version) {
    this.version = version;
    this.streamId = streamId;

    this.matcher = matcher;
    this.keys = keys;
    setRouting(routing);
  }

  public int getStreamId() {
    return streamId;
  }

  /**
   * Returns the shards that sessions read. They get the children of a split when it is complete.
   */
  public int getShardCount() {
    return shardCount;
  }

  public ShardRouting getRouting() {
    return routing;
  }

  /** See {@link ShardRouting#listAncestors}. */
  public List<ShardRouting.Parent> listAncestors(int shardIndex) {
    return shardIndex < ancestors.size() ? ancestors.get(shardIndex) : List.of();
  }

  void setRouting(ShardRouting updated) {
    routing = updated;
    shardCount = updated.getSettledShardCount();
    if (!updated.steps().isEmpty() && ancestors.size() != shardCount) {
      ancestors = IntStream.range(0, shardCount).mapToObj(updated::listAncestors).toList();
    }
  }

  public boolean isCatchAll() {
    return matcher.getTemplate().isCatchAll();
  }

  /** Returns whether a subscription in session shard {@code shardIndex} may overlap the stream. */
  public boolean hasSubscribers(int shardIndex) {
    return counting || keys.hasFilters(shardIndex);
  }

  /** Sets whether a leader reports the stream's outcomes, and returns whether that is a change. */
  public boolean setReporting(int shardIndex, boolean isReporting) {
    if (reportingShards.get(shardIndex) == isReporting) {
      return false;
    }
    reportingShards.set(shardIndex, isReporting);
    keys.countHomeKeys(shardIndex, isReporting ? 1 : -1);
    return true;
  }

  /** Returns the key of the record with {@code topic}, which belongs to this stream. */
  public Slice decodeKey(String topic) {
    TopicTemplate template = matcher.getTemplate();
    return KeyEncoding.forTemplate(template).decode(template.getKeyText(topic));
  }

  /** Returns the filters of one session's {@code subscriptions} that overlap the stream. */
  public BacklogSearch.Filters selectFilters(List<ActiveSubscription> subscriptions) {
    List<String> filters = new ArrayList<>();
    IntArrayList keyHashes = new IntArrayList();
    int commonMask = -1;
    for (ActiveSubscription subscription : subscriptions) {
      String[] levels = StreamMatcher.splitLevels(subscription.getFilter());
      if (matcher.overlapsFilter(levels)) {
        filters.add(subscription.getFilter());
        commonMask &= TopicLevels.computeLiteralMask(levels);
        String keyText = matcher.findKeyText(subscription.getFilter(), levels);
        if (keyText != null) {
          keyHashes.addInt(KeyHashes.hashKeyText(matcher.getTemplate(), keyText));
        }
      }
    }
    if (keyHashes.size() == filters.size()) {
      return new BacklogSearch.Filters(List.copyOf(filters), keyHashes.toIntArray(), 0);
    }
    int levelMask = commonMask;
    return new BacklogSearch.Filters(
        List.copyOf(filters),
        levelMask == 0
            ? null
            : filters.stream().mapToInt(each -> TopicLevels.hashLevels(each, levelMask)).toArray(),
        levelMask);
  }

  /** Returns the indexes of the shards that the keys of an overlapping {@code filter} hash to. */
  public IntStream streamKeyShards(String filter) {
    String keyText = matcher.findKeyText(filter, StreamMatcher.splitLevels(filter));
    return keyText == null
        ? IntStream.range(0, shardCount)
        : IntStream.of(
            Partitioner.selectShard(
                KeyEncoding.forTemplate(matcher.getTemplate()).decode(keyText),
                shardCount,
                matcher.partitionsByEdgeNode()));
  }

  /** Returns the number of the change of streams that created this interest. */
  int getVersion() {
    return version;
  }

  void setCounting(boolean counting) {
    this.counting = counting;
  }

  boolean hasReportingShards() {
    return !reportingShards.isEmpty();
  }

  /**
   * Returns the home shard of the record with {@code topic} if it reports here, and otherwise -1.
   */
  int findReportingShard(String topic) {
    if (reportingShards.isEmpty()) {
      return -1;
    }
    int shardIndex = keys.getHomeShard(KeyHashes.hashKey(decodeKey(topic)));
    return reportingShards.get(shardIndex) ? shardIndex : -1;
  }

  StreamMatcher getMatcher() {
    return matcher;
  }

  /** See {@link KeyRegistrar#createRegistration}. */
  KeyRegistration createRegistration(
      Set<Integer> shardIndexes, KeyRegistration.@Nullable FilterVersion sentVersion) {
    return keys.createRegistration(shardIndexes, counting, sentVersion);
  }

  /** Returns the hash of the key of {@code topic}, which belongs to this stream. */
  int hashTopicKey(String topic) {
    String keyText = matcher.findKeyText(topic, StreamMatcher.splitLevels(topic));
    return keyText == null ? 0 : KeyHashes.hashKeyText(matcher.getTemplate(), keyText);
  }

  void close() {
    keys.close();
  }

  /** Adds {@code delta}, 1 or -1, to the counts of {@code filter} if it overlaps the stream. */
  void countFilter(String filter, String[] filterLevels, int sessionShardIndex, int delta) {
    if (!matcher.overlapsFilter(filterLevels)) {
      return;
    }
    String keyText = matcher.findKeyText(filter, filterLevels);
    if (keyText == null) {
      keys.countWildcard(sessionShardIndex, delta);
    } else {
      keys.countKey(
          sessionShardIndex, KeyHashes.hashKeyText(matcher.getTemplate(), keyText), delta);
    }
  }
}
