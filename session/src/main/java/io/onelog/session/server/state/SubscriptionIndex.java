package io.onelog.session.server.state;

import io.onelog.stream.mapping.TopicFilter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of every session shard replica on a shard loop, followers included, so that a
 * new leader routes at once. There is one hash table per {@link FilterShape}, with one {@link
 * IndexEntry} per filter and session shard. A match costs one lookup per shape that has no more
 * levels than the topic, however many subscriptions there are.
 */
public final class SubscriptionIndex {
  /** Is told of each change after the index has made it. */
  public interface Listener {
    /** Reports that {@code subscription} was added ({@code delta} 1) or removed (-1). */
    void onSubscriptionCountChanged(ActiveSubscription subscription, int delta);
  }

  /** The first entry of each hash chain of one shape. */
  private static final class ChainTable {
    private final SlotArray<IndexEntry> firstEntries = new SlotArray<>();
    private final SlotIndex slots = new SlotIndex();

    @Nullable IndexEntry findFirst(int hash) {
      return firstEntries.getValue(slots.findSlot(hash, 0));
    }

    /** A null {@code first} removes the chain, which must exist. */
    void setFirst(int hash, @Nullable IndexEntry first) {
      int slot = slots.findSlot(hash, 0);
      if (first == null) {
        slots.removeSlot(hash, slot);
        firstEntries.removeValue(slot);
      } else if (slot == SlotArray.NO_SLOT) {
        slots.addSlot(hash, firstEntries.addValue(first));
      } else {
        firstEntries.setValue(slot, first);
      }
    }

    boolean isEmpty() {
      return firstEntries.getValueCount() == 0;
    }
  }

  private final long hashSeed;
  private final SortedMap<FilterShape, ChainTable> tables =
      new TreeMap<>(FilterShape.BY_LEVEL_COUNT);
  private final Set<SessionShardState> shards = new LinkedHashSet<>();

  /** By shard index, the sessions of a closed shard whose subscriptions are still in the index. */
  private final Int2ObjectHashMap<Iterator<Session>> closedSessions = new Int2ObjectHashMap<>();

  private final Long2LongCounterMap cursorReserveBytesByShard = new Long2LongCounterMap(0);

  private Listener listener = (_, _) -> {};

  /** Creates an index with predictable hashes. */
  public SubscriptionIndex() {
    this(0);
  }

  /** {@code hashSeed} affects only the layout of hash tables, and no result or order. */
  public SubscriptionIndex(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  long getHashSeed() {
    return hashSeed;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Returns the shards whose subscriptions are in the index. */
  public List<SessionShardState> listShards() {
    return List.copyOf(shards);
  }

  /**
   * Adds the entries whose filters match {@code topic} to {@code matches}, and returns the number
   * of shapes examined.
   */
  public int collectMatches(String topic, List<IndexEntry> matches) {
    int levelCount = 1;
    for (int index = topic.indexOf('/'); index >= 0; index = topic.indexOf('/', index + 1)) {
      levelCount++;
    }
    int shapeCount = 0;
    for (Map.Entry<FilterShape, ChainTable> table : tables.entrySet()) {
      if (table.getKey().levelCount() > levelCount) {
        break;
      }
      shapeCount++;
      if (!table.getKey().acceptsLevelCount(levelCount)) {
        continue;
      }
      IndexEntry candidate = table.getValue().findFirst(hashLevels(table.getKey(), topic));
      for (; candidate != null; candidate = candidate.next) {
        if (TopicFilter.matches(candidate.getFilter(), topic)) {
          matches.add(candidate);
        }
      }
    }
    return shapeCount;
  }

  /** Returns whether more than one subscription may match {@code topic}. */
  public boolean hasSeveralSubscribers(String topic) {
    List<IndexEntry> matches = new ArrayList<>(2);
    collectMatches(topic, matches);
    return matches.size() > 1
        || (matches.size() == 1 && matches.getFirst() instanceof SubscriberSet);
  }

  /**
   * Removes the subscriptions of up to {@code maxCount} sessions of the closed shard {@code
   * shardIndex}, and returns whether none remains.
   */
  public boolean removeClosedSessions(int shardIndex, int maxCount) {
    Iterator<Session> sessions = closedSessions.get(shardIndex);
    for (int count = 0; sessions != null && sessions.hasNext(); count++) {
      if (count == maxCount) {
        return false;
      }
      sessions.next().getSubscriptions().forEach(this::removeSubscription);
    }
    closedSessions.remove(shardIndex);
    return true;
  }

  /** Returns whether session shard {@code shardIndex} has a subscription to {@code filter}. */
  public boolean hasFilter(int shardIndex, String filter) {
    return findEntry(shardIndex, filter) != null;
  }

  /** Returns the sum of the cursor reserves of the distinct filters of a session shard. */
  public long getCursorReserveBytes(int shardIndex) {
    return cursorReserveBytesByShard.get(shardIndex);
  }

  /** Replaces the cursor reserve of the filter of {@code subscription}, which must be indexed. */
  public void setCursorReserveBytes(ActiveSubscription subscription, int reserveBytes) {
    IndexEntry entry = subscription.set == null ? subscription : subscription.set;
    cursorReserveBytesByShard.addAndGet(
        entry.getShardIndex(), (long) reserveBytes - entry.cursorReserveBytes);
    entry.cursorReserveBytes = reserveBytes;
  }

  void addShard(SessionShardState shard) {
    shards.add(shard);
  }

  void removeShard(SessionShardState shard) {
    if (shards.remove(shard) && !shard.getSessions().isEmpty()) {
      removeClosedSessions(shard.getShardIndex(), Integer.MAX_VALUE);
      closedSessions.put(shard.getShardIndex(), shard.getSessions().iterator());
    }
  }

  void addSubscription(ActiveSubscription subscription) {
    // Two states of one shard must not share a set.
    removeClosedSessions(subscription.getShardIndex(), Integer.MAX_VALUE);
    IndexEntry existing = findEntry(subscription.getShardIndex(), subscription.getFilter());
    if (existing == null) {
      linkEntry(subscription);
    } else {
      convertToSet(existing).addMember(subscription);
    }
    listener.onSubscriptionCountChanged(subscription, 1);
  }

  void removeSubscription(ActiveSubscription subscription) {
    SubscriberSet set = subscription.set;
    if (set == null) {
      unlinkEntry(subscription);
    } else {
      set.removeMember(subscription);
      removeSetIfUnused(set);
    }
    listener.onSubscriptionCountChanged(subscription, -1);
  }

  /** Session shard {@code shardIndex} must have a subscription to {@code filter}. */
  SubscriberSet getOrCreateSet(int shardIndex, String filter) {
    return convertToSet(Objects.requireNonNull(findEntry(shardIndex, filter)));
  }

  /** Removes an empty {@code set}, and replaces one that has no queue with its only member. */
  void removeSetIfUnused(SubscriberSet set) {
    if (set.getSize() == 0) {
      unlinkEntry(set);
    } else if (set.getSize() == 1 && set.queue == null) {
      ActiveSubscription member =
          (set.getConnected().getSize() == 1 ? set.getConnected() : set.getOffline()).rotateFirst();
      set.removeMember(member);
      member.cursorReserveBytes = set.cursorReserveBytes;
      linkEntry(member);
      unlinkEntry(set);
    }
  }

  private SubscriberSet convertToSet(IndexEntry entry) {
    if (entry instanceof SubscriberSet existing) {
      return existing;
    }
    SubscriberSet set = new SubscriberSet(entry.getFilter(), entry.getShardIndex());
    set.cursorReserveBytes = entry.cursorReserveBytes;
    linkEntry(set);
    unlinkEntry(entry);
    set.addMember((ActiveSubscription) entry);
    return set;
  }

  private @Nullable IndexEntry findEntry(int shardIndex, String filter) {
    FilterShape shape = FilterShape.of(filter);
    ChainTable table = tables.get(shape);
    IndexEntry entry = table == null ? null : table.findFirst(hashLevels(shape, filter));
    while (entry != null
        && (entry.getShardIndex() != shardIndex || !entry.getFilter().equals(filter))) {
      entry = entry.next;
    }
    return entry;
  }

  private int hashLevels(FilterShape shape, String levels) {
    return SlotIndex.hashLong(shape.hashLiteralLevels(levels) ^ hashSeed);
  }

  private void linkEntry(IndexEntry entry) {
    cursorReserveBytesByShard.addAndGet(entry.getShardIndex(), entry.cursorReserveBytes);
    FilterShape shape = FilterShape.of(entry.getFilter());
    ChainTable table = tables.computeIfAbsent(shape, _ -> new ChainTable());
    int hash = hashLevels(shape, entry.getFilter());
    IndexEntry next = table.findFirst(hash);
    table.setFirst(hash, entry);
    entry.previous = null;
    entry.next = next;
    if (next != null) {
      next.previous = entry;
    }
  }

  private void unlinkEntry(IndexEntry entry) {
    cursorReserveBytesByShard.addAndGet(entry.getShardIndex(), -entry.cursorReserveBytes);
    IndexEntry previous = entry.previous;
    IndexEntry next = entry.next;
    if (next != null) {
      next.previous = previous;
    }
    if (previous != null) {
      previous.next = next;
      return;
    }
    FilterShape shape = FilterShape.of(entry.getFilter());
    ChainTable table = Objects.requireNonNull(tables.get(shape));
    table.setFirst(hashLevels(shape, entry.getFilter()), next);
    if (table.isEmpty()) {
      tables.remove(shape);
    }
  }
}
