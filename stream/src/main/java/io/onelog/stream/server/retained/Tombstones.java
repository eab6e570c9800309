package io.onelog.stream.server.retained;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.DecodeException;
import io.onelog.stream.server.retained.RetainedChange.PendingTombstone;
import io.onelog.stream.server.retained.RetainedChange.TombstoneCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The topics whose retained message a shard has removed. A tombstone is pending until a {@link
 * TombstoneCollection} either removes it or, if it hides a message of the catch-all stream, makes
 * it permanent.
 *
 * <p>It also keeps the offset of the first change of each topic that has a message or a tombstone.
 * A subscription that started at or below it gets the message of the catch-all stream.
 */
public final class Tombstones {
  /** Pending tombstones up to this size are not worth a collection, and are not charged. */
  private static final int UNCOLLECTED_BYTES = 64 << 10;

  /** The size of the pending tombstones that one collection examines. */
  static final int COLLECTION_BYTES = 256 << 10;

  /** The heap cost of a pending tombstone beyond its topic, which is below that of a message. */
  private static final int PENDING_OVERHEAD_BYTES = 140;

  private static final int PERMANENT_BYTES = 24;

  private final Map<Long, PendingTombstone> pendingByHash = new LinkedHashMap<>();
  private final LongHashSet permanentHashes = new LongHashSet();
  private long pendingBytes;

  /** A topic that is absent was changed before any subscription that can still ask. */
  private final Long2LongHashMap firstChangeOffsetsByHash = new Long2LongHashMap(-1);

  Tombstones() {}

  public boolean isEmpty() {
    return pendingByHash.isEmpty() && permanentHashes.isEmpty();
  }

  public boolean isCollectionDue() {
    return pendingBytes > UNCOLLECTED_BYTES;
  }

  /** Returns the size that counts against the memory budget of retained messages. */
  public long getChargedBytes() {
    return Math.max(0, pendingBytes - UNCOLLECTED_BYTES)
        + (long) permanentHashes.size() * PERMANENT_BYTES;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the topics of the oldest pending tombstones, for one collection. */
  public List<String> listPendingTopics() {
    List<String> topics = new ArrayList<>();
    long sizeBytes = 0;
    for (PendingTombstone tombstone : pendingByHash.values()) {
      topics.add(tombstone.topic());
      sizeBytes += measureTombstone(tombstone);
      if (sizeBytes >= COLLECTION_BYTES) {
        break;
      }
    }
    return topics;
  }

  void addTombstone(PendingTombstone tombstone) {
    long hash = hashTopic(tombstone.topic());
    if (!permanentHashes.contains(hash)) {
      removePendingTombstone(hash, Long.MAX_VALUE);
      pendingByHash.put(hash, tombstone);
      pendingBytes += measureTombstone(tombstone);
    }
  }

  boolean containsTopic(String topic) {
    return containsHash(hashTopic(topic));
  }

  private boolean containsHash(long hash) {
    return permanentHashes.contains(hash) || pendingByHash.containsKey(hash);
  }

  void applyCollection(TombstoneCollection collection, Predicate<String> hasMessage) {
    for (long hash : collection.inheritedHashes()) {
      permanentHashes.add(hash);
    }
    for (long hash : collection.checkedHashes()) {
      PendingTombstone tombstone = pendingByHash.get(hash);
      removePendingTombstone(hash, collection.checkedOffset());
      if (tombstone != null && !containsHash(hash) && !hasMessage.test(tombstone.topic())) {
        firstChangeOffsetsByHash.remove(hash);
      }
    }
  }

  long getFirstChangeOffset(String topic) {
    return firstChangeOffsetsByHash.get(hashTopic(topic));
  }

  void addFirstChange(String topic, long offset) {
    firstChangeOffsetsByHash.put(hashTopic(topic), Math.max(0, offset));
  }

  /**
   * Follows the messages of a snapshot, each of which has passed for the first change of its topic.
   */
  void restoreFirstChanges(RetainedChange.FirstChanges changes) {
    long[] offsets = changes.offsets();
    if (offsets.length != changes.topicHashes().length
        || Arrays.stream(offsets).anyMatch(offset -> offset < 0)) {
      throw new DecodeException("FirstChanges lacks a valid offset for each topic hash");
    }
    firstChangeOffsetsByHash.clear();
    for (int index = 0; index < offsets.length; index++) {
      firstChangeOffsetsByHash.put(changes.topicHashes()[index], offsets[index]);
    }
  }

  /** Returns changes that rebuild the tombstones. */
  List<RetainedChange> listChanges() {
    List<RetainedChange> changes = new ArrayList<>(pendingByHash.values());
    if (!permanentHashes.isEmpty()) {
      long[] hashes = permanentHashes.stream().mapToLong(Long::longValue).sorted().toArray();
      changes.add(new TombstoneCollection(0, 0, new long[0], hashes));
    }
    if (!firstChangeOffsetsByHash.isEmpty()) {
      long[] hashes =
          firstChangeOffsetsByHash.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
      changes.add(
          new RetainedChange.FirstChanges(
              hashes, Arrays.stream(hashes).map(firstChangeOffsetsByHash::get).toArray()));
    }
    return changes;
  }

  private void removePendingTombstone(long hash, long endOffset) {
    PendingTombstone tombstone = pendingByHash.get(hash);
    if (tombstone != null && tombstone.offset() < endOffset) {
      pendingByHash.remove(hash);
      pendingBytes -= measureTombstone(tombstone);
    }
  }

  private static int measureTombstone(PendingTombstone tombstone) {
    return PENDING_OVERHEAD_BYTES + tombstone.topic().length();
  }

  public static long[] hashTopics(List<String> topics) {
    return topics.stream().mapToLong(Tombstones::hashTopic).toArray();
  }

  private static long hashTopic(String topic) {
    return UUID.nameUUIDFromBytes(topic.getBytes(UTF_8)).getLeastSignificantBits();
  }
}
