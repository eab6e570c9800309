package io.onelog.stream.retained;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.mapping.TopicFilter;
import io.onelog.stream.record.RecordReader;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest retained message of each topic of one shard.
 *
 * <p>A change waits in a queue until its record is committed. Readers therefore never miss a
 * message because of a replacement that is later truncated. The table is a function of the log
 * alone: each change carries the leader's clock and limit.
 */
public final class RetainedTable {
  /** The heap cost of a message beyond its topic and record. */
  private static final int OVERHEAD_BYTES = 200;

  private static final long NEVER = Long.MAX_VALUE;
  private static final RecordCodec<RetainedMessage> MESSAGE_CODEC =
      RecordCodec.of(RetainedMessage.class);
  private static final RecordCodec<Stored> STORED_CODEC = RecordCodec.of(Stored.class);
  private static final RecordCodec<Policy> POLICY_CODEC = RecordCodec.of(Policy.class);

  /**
   * The conditions under which the leader accepted a retained record.
   *
   * @param nowMs messages that had expired by then are removed first
   * @param maxBytes the size of the table above which the record is not stored. {@link
   *     RetainedQuota} lets only wills reach it.
   */
  public record Policy(long nowMs, long maxBytes) {}

  /** An empty {@code encoded} removes the topic's message. */
  record Stored(String topic, long offset, long expiresAtMs, long sizeBytes, byte[] encoded) {}

  private record Change(Stored stored, Policy policy) {}

  private final NavigableMap<String, Stored> messagesByTopic = new TreeMap<>();
  private final Long2ObjectHashMap<Stored> messagesByOffset = new Long2ObjectHashMap<>();
  private final NavigableSet<Stored> expiringMessages =
      new TreeSet<>(
          Comparator.comparingLong(Stored::expiresAtMs).thenComparingLong(Stored::offset));
  private final Queue<Change> uncommittedChanges = new ArrayDeque<>();
  private long sizeBytes;

  /** The time for which {@link #expiredBytes} was computed, or {@link #NEVER} if it is stale. */
  private long expiredBytesTimeMs = NEVER;

  private long expiredBytes;

  public int getCount() {
    return messagesByTopic.size();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of the committed message of {@code topic}, or 0. */
  long getSizeBytes(String topic) {
    Stored stored = messagesByTopic.get(topic);
    return stored == null ? 0 : stored.sizeBytes();
  }

  /** Returns the size of the messages that a change at {@code nowMs} removes as expired. */
  long getExpiredBytes(long nowMs) {
    if (nowMs != expiredBytesTimeMs) {
      expiredBytesTimeMs = nowMs;
      expiredBytes =
          expiringMessages.stream()
              .takeWhile(stored -> stored.expiresAtMs() < nowMs)
              .mapToLong(Stored::sizeBytes)
              .sum();
    }
    return expiredBytes;
  }

  /** Returns the size that the current record takes in a table, which is 0 for a deletion. */
  static long measureRecord(String topic, RecordReader record) {
    return record.getValue().getLength() == 0
        ? 0
        : (long) OVERHEAD_BYTES + topic.length() + record.getBody().getLength();
  }

  /** Queues the change of each retained record that {@code records} has yet to read. */
  public void addRecords(TopicTemplate template, RecordReader records, Policy policy) {
    addRecords(template, records, policy, _ -> false);
  }

  /** The same, except that a record whose offset {@code isUnretained} does not fit. */
  public void addRecords(
      TopicTemplate template, RecordReader records, Policy policy, LongPredicate isUnretained) {
    while (records.next()) {
      MqttMessage message =
          RecordDecoder.isRetained(records) ? RecordDecoder.decodeMessage(template, records) : null;
      if (message != null) {
        RetainedMessage retained =
            new RetainedMessage(records.getOffset(), records.getTimestamp(), message);
        Stored stored = encodeMessage(retained, measureRecord(message.topic(), records));
        uncommittedChanges.add(
            new Change(
                stored,
                isUnretained.test(stored.offset()) ? new Policy(policy.nowMs(), 0) : policy));
      }
    }
  }

  /** Applies the changes below {@code commitOffset}, and returns how many of them did not fit. */
  public int commitChanges(long commitOffset) {
    int refusedCount = 0;
    while (!uncommittedChanges.isEmpty()
        && uncommittedChanges.element().stored().offset() < commitOffset) {
      refusedCount += applyChange(uncommittedChanges.remove()) ? 0 : 1;
    }
    return refusedCount;
  }

  /** Returns the message of the record at {@code offset}, if it is its topic's retained message. */
  public @Nullable RetainedMessage findMessage(long offset) {
    Stored stored = messagesByOffset.get(offset);
    return stored == null ? null : MESSAGE_CODEC.decode(stored.encoded());
  }

  /**
   * Passes the messages that match {@code filter} to {@code visitor} in topic order, until it
   * returns false. Only topics that start with the filter's literal prefix are examined.
   *
   * @param afterTopic where an earlier scan stopped, or the empty string
   * @param endOffset messages from this offset on are left out
   * @param maxTopicCount the most topics to examine, which bounds the time on the loop
   * @return the {@code afterTopic} of the next scan, or null if no topic remains
   */
  public @Nullable String scanMessages(
      String filter,
      String afterTopic,
      long endOffset,
      int maxTopicCount,
      Predicate<RetainedMessage> visitor) {
    String prefix = TopicFilter.getLiteralPrefix(filter);
    boolean hasWildcard = !prefix.equals(filter);
    NavigableMap<String, Stored> candidates =
        afterTopic.isEmpty()
            ? messagesByTopic.tailMap(prefix, true)
            : messagesByTopic.tailMap(afterTopic, false);
    int topicCount = 0;
    String lastTopic = null;
    for (Stored stored : candidates.values()) {
      if (!(hasWildcard ? stored.topic().startsWith(prefix) : stored.topic().equals(prefix))) {
        return null;
      }
      if (lastTopic != null) {
        return lastTopic;
      }
      boolean isSelected =
          stored.offset() < endOffset && TopicFilter.matches(filter, stored.topic());
      if ((isSelected && !visitor.test(MESSAGE_CODEC.decode(stored.encoded())))
          || ++topicCount >= maxTopicCount) {
        lastTopic = stored.topic();
      }
    }
    return null;
  }

  /** Returns whether the table holds neither a message nor an uncommitted change. */
  public boolean isUnused() {
    return messagesByTopic.isEmpty() && uncommittedChanges.isEmpty();
  }

  /**
   * Appends the table to a snapshot, with records in {@link RecordCodec} encoding.
   *
   * <pre>
   * unsigned varint count, Stored in topic order
   * unsigned varint count, Stored and Policy of each uncommitted change
   * </pre>
   */
  public void writeSnapshot(WireWriter output) {
    output.writeUnsignedVarint(messagesByTopic.size());
    messagesByTopic.values().forEach(stored -> STORED_CODEC.write(output, stored));
    output.writeUnsignedVarint(uncommittedChanges.size());
    for (Change change : uncommittedChanges) {
      STORED_CODEC.write(output, change.stored());
      POLICY_CODEC.write(output, change.policy());
    }
  }

  /** Fills an empty table from a snapshot, all of which is committed by the time it is used. */
  public void readSnapshot(WireReader input) {
    for (int count = input.readLength(); count > 0; count--) {
      Stored stored = STORED_CODEC.read(input);
      if (messagesByTopic.containsKey(stored.topic())) {
        throw new DecodeException("the snapshot repeats topic=" + stored.topic());
      }
      putMessage(stored);
    }
    for (int count = input.readLength(); count > 0; count--) {
      applyChange(new Change(STORED_CODEC.read(input), POLICY_CODEC.read(input)));
    }
  }

  private static Stored encodeMessage(RetainedMessage retained, long sizeBytes) {
    MqttMessage message = retained.message();
    long expirySeconds = message.properties().expirySeconds();
    return new Stored(
        message.topic(),
        retained.offset(),
        expirySeconds == MessageProperties.NO_EXPIRY
            ? NEVER
            : retained.timestampMs() + expirySeconds * 1000,
        sizeBytes,
        message.payload().length == 0 ? new byte[0] : MESSAGE_CODEC.encode(retained));
  }

  /** A message that does not fit still removes its predecessor, which would otherwise be stale. */
  private boolean applyChange(Change change) {
    expiredBytesTimeMs = NEVER;
    while (!expiringMessages.isEmpty()
        && expiringMessages.first().expiresAtMs() < change.policy().nowMs()) {
      removeMessage(expiringMessages.first().topic());
    }
    Stored stored = change.stored();
    removeMessage(stored.topic());
    if (stored.encoded().length == 0) {
      return true;
    }
    if (sizeBytes + stored.sizeBytes() > change.policy().maxBytes()) {
      return false;
    }
    putMessage(stored);
    return true;
  }

  private void putMessage(Stored stored) {
    messagesByTopic.put(stored.topic(), stored);
    messagesByOffset.put(stored.offset(), stored);
    if (stored.expiresAtMs() != NEVER) {
      expiringMessages.add(stored);
    }
    sizeBytes += stored.sizeBytes();
  }

  private void removeMessage(String topic) {
    Stored stored = messagesByTopic.remove(topic);
    if (stored != null) {
      messagesByOffset.remove(stored.offset());
      expiringMessages.remove(stored);
      sizeBytes -= stored.sizeBytes();
    }
  }
}
