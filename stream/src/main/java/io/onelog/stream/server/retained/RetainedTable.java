package io.onelog.stream.server.retained;

import io.onelog.core.time.AppendTime;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.mapping.TimedMessage;
import io.onelog.stream.mapping.TopicFilter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.retained.RetainedChange.Expiry;
import io.onelog.stream.server.retained.RetainedChange.FirstChanges;
import io.onelog.stream.server.retained.RetainedChange.PendingTombstone;
import io.onelog.stream.server.retained.RetainedChange.QuotaRelease;
import io.onelog.stream.server.retained.RetainedChange.Removal;
import io.onelog.stream.server.retained.RetainedChange.Supersession;
import io.onelog.stream.server.retained.RetainedChange.TombstoneCollection;
import io.onelog.stream.server.retained.RetainedChange.Transfer;
import io.onelog.stream.server.retained.RetainedChange.TransferCancellation;
import io.onelog.stream.server.retained.RetainedChange.TransferRemoval;
import io.onelog.stream.server.retained.RetainedChange.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest retained message of each topic of one shard.
 *
 * <p>A change waits in a queue until its record is committed. Readers therefore never miss a
 * message because of a replacement that is later truncated. The table is a function of the log
 * alone: each change carries the leader's clock and limit.
 */
public final class RetainedTable {
  /** The expired messages that one task removes or counts, at about two work units each. */
  private static final int EXPIRY_BATCH_COUNT = 512;

  static final long NEVER = Long.MAX_VALUE;

  /**
   * The conditions under which the leader accepted a retained record.
   *
   * @param nowMs messages that had expired by then make room for the record
   * @param maxBytes the size of the table above which the record is not stored. Only earlier
   *     releases logged a limit.
   */
  public record Policy(long nowMs, long maxBytes) {
    public static final Policy UNLIMITED = new Policy(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** An empty {@code encoded} removes the topic's message. */
  public record Stored(
      String topic, long offset, long expiresAtMs, long sizeBytes, byte[] encoded) {}

  private final NavigableMap<Integer, Transfer> transfersByStreamId = new TreeMap<>();
  private final Tombstones tombstones = new Tombstones();
  private final InheritanceArchive archive = new InheritanceArchive(this);

  /** The offsets of the messages that a {@link QuotaRelease} has removed from {@link #usage}. */
  private final LongHashSet releasedOffsets = new LongHashSet();

  private long releasedBytes;
  private final NavigableMap<String, Stored> messagesByTopic = new TreeMap<>();
  private final Long2ObjectHashMap<Stored> messagesByOffset = new Long2ObjectHashMap<>();
  private final ExpiringMessages expiringMessages = new ExpiringMessages();
  private final UncommittedChanges uncommitted = new UncommittedChanges();
  private final Long2LongHashMap clientKeysByOffset = new Long2LongHashMap(Publication.NO_CLIENT);
  private final TopicTemplate template;
  private final RetainedUsage usage;
  private final WillReservations wills;

  /** The sizes of {@link #expiringMessages} up to {@link #lastExpired}, which is null for none. */
  private RetainedUsage expiredUsage;

  private @Nullable Stored lastExpired;
  private int expiredCount;

  public RetainedTable(TopicTemplate template) {
    this.template = template;
    usage = new RetainedUsage(template);
    wills = new WillReservations(template, this::getSizeBytes);
    expiredUsage = new RetainedUsage(template);
  }

  public int getCount() {
    return messagesByTopic.size();
  }

  public long getSizeBytes() {
    return usage.getTotalBytes();
  }

  /**
   * Returns the memory that the table takes beyond {@link #getSizeBytes()}, which the quota counts.
   */
  public long getExtraBytes() {
    return releasedBytes
        + tombstones.getChargedBytes()
        + wills.getChargedBytes()
        + archive.getSizeBytes();
  }

  public boolean isQuotaReleased(String topic) {
    Stored stored = messagesByTopic.get(topic);
    return stored != null && releasedOffsets.contains(stored.offset());
  }

  public Tombstones getTombstones() {
    return tombstones;
  }

  public InheritanceArchive getArchive() {
    return archive;
  }

  public boolean hasMessage(String topic) {
    return messagesByTopic.containsKey(topic);
  }

  /** Returns up to {@code maxCount} topics that sort behind {@code afterTopic}. */
  public List<String> listTopicsAfter(String afterTopic, int maxCount) {
    return Stream.iterate(
            messagesByTopic.higherKey(afterTopic), Objects::nonNull, messagesByTopic::higherKey)
        .limit(maxCount)
        .toList();
  }

  public boolean hasExpiryBefore(long timeMs) {
    return expiringMessages.hasExpiryBefore(timeMs);
  }

  WillReservations getWills() {
    return wills;
  }

  RetainedUsage getUsage() {
    return usage;
  }

  /** Returns the publisher of the committed message of {@code topic}, if it is known. */
  public long getClientKey(String topic) {
    Stored stored = messagesByTopic.get(topic);
    return stored == null ? Publication.NO_CLIENT : clientKeysByOffset.get(stored.offset());
  }

  /** Returns the size of the committed message of {@code topic}, or 0. */
  long getSizeBytes(String topic) {
    Stored stored = messagesByTopic.get(topic);
    return stored == null ? 0 : stored.sizeBytes();
  }

  /** Returns the time that a leader logs in an {@link Expiry} or a {@link Policy}. */
  public long computeRemovalTimeMs(ClusterClock clock) {
    return expiringMessages.subtractDowntimes(clock.getMessageRemovalReference());
  }

  /** Returns the size of the messages that an {@link Expiry} at {@code nowMs} would remove. */
  RetainedUsage getExpiredUsage(long nowMs) {
    if (lastExpired != null && lastExpired.expiresAtMs() >= nowMs) {
      resetExpiredUsage();
    }
    for (Stored stored : expiringMessages.listMessagesAfter(lastExpired)) {
      if (stored.expiresAtMs() >= nowMs || expiredCount == EXPIRY_BATCH_COUNT) {
        break;
      }
      if (!releasedOffsets.contains(stored.offset())) {
        expiredUsage.addBytes(
            stored.topic(), clientKeysByOffset.get(stored.offset()), stored.sizeBytes());
      }
      lastExpired = stored;
      expiredCount++;
    }
    return expiredUsage;
  }

  void resetExpiredUsage() {
    if (lastExpired != null) {
      lastExpired = null;
      expiredCount = 0;
      expiredUsage = new RetainedUsage(template);
    }
  }

  /**
   * Queues the change of each retained record that {@code records} has yet to read. {@code
   * completeUpdate} adds what the entry's changes say about it.
   *
   * @param replacements if not null, gets the messages that the records replace
   */
  public void addRecords(
      RecordReader records,
      Policy policy,
      boolean keepsTimestamps,
      AppendTime appendTime,
      UnaryOperator<Update> completeUpdate,
      @Nullable List<ReplacedMessage> replacements) {
    while (records.next()) {
      TimedMessage timed =
          RecordDecoder.isRetained(template, records)
              ? RecordDecoder.decodeTimedMessage(template, records, appendTime)
              : null;
      if (timed != null) {
        RetainedMessage retained =
            new RetainedMessage(
                records.getOffset(),
                timed.expiryStartMs(),
                timed.message(),
                keepsTimestamps
                    ? new RetainedMessage.Origin(
                        records.getTimestamp(), RetainedMessage.Origin.OWN_SHARD, 0)
                    : null);
        String topic = timed.message().topic();
        long offset = retained.offset();
        if (replacements != null) {
          addReplacedMessage(offset, topic, replacements);
        }
        Stored stored =
            StoredMessageCodec.encodeMessage(
                retained, StoredMessageCodec.measureRecord(topic, records));
        uncommitted.addChange(
            completeUpdate.apply(new Update(stored, policy, Publication.NO_CLIENT)));
      }
    }
  }

  private void addReplacedMessage(long offset, String topic, List<ReplacedMessage> replacements) {
    Update latest = uncommitted.findLatestUpdate(topic);
    Stored previous = latest == null ? messagesByTopic.get(topic) : latest.stored();
    long clientKey = latest == null ? getClientKey(topic) : latest.clientKey();
    if (previous == null || previous.encoded().length == 0) {
      return;
    }
    for (RetainedChange removal : uncommitted.getRemovals()) {
      if (removesMessage(removal, previous, clientKey)) {
        return;
      }
    }
    replacements.add(new ReplacedMessage(offset, previous, clientKey));
  }

  private boolean removesMessage(RetainedChange change, Stored stored, long clientKey) {
    return switch (change) {
      case Removal removal -> new RemovalMatcher(template, removal).matches(stored, clientKey);
      case TransferRemoval removal ->
          listTransfers().stream()
              .anyMatch(
                  transfer ->
                      transfer.streamId() == removal.streamId()
                          && transfer.includesMessage(stored.topic(), stored.offset()));
      default -> false;
    };
  }

  public void addChange(RetainedChange change) {
    uncommitted.addChange(change);
  }

  /** Includes the uncommitted ones, because the deletion of their stream may be known already. */
  public List<Transfer> listTransfers() {
    return Stream.concat(
            transfersByStreamId.values().stream(),
            uncommitted.getChanges().stream()
                .filter(Transfer.class::isInstance)
                .map(Transfer.class::cast))
        .toList();
  }

  public List<Integer> listTransferStreamIds() {
    return List.copyOf(transfersByStreamId.keySet());
  }

  /** Returns whether a message or an uncommitted record has a topic of {@code otherTemplate}. */
  public boolean hasTopicOf(TopicTemplate otherTemplate) {
    return findMessages(otherTemplate).findAny().isPresent()
        || uncommitted.getChanges().stream()
            .anyMatch(
                change ->
                    change instanceof Update update
                        && otherTemplate.matches(update.stored().topic()));
  }

  private Stream<Stored> findMessages(TopicTemplate otherTemplate) {
    String prefix = otherTemplate.getLiteralPrefix();
    return Stream.iterate(
            messagesByTopic.ceilingEntry(prefix),
            entry -> entry != null && entry.getKey().startsWith(prefix),
            entry -> messagesByTopic.higherEntry(entry.getKey()))
        .map(Map.Entry::getValue)
        .filter(stored -> otherTemplate.matches(stored.topic()));
  }

  /** Applies the changes below {@code commitOffset}, and returns how many of them did not fit. */
  public int commitChanges(long commitOffset) {
    int refusedCount = 0;
    for (RetainedChange change = uncommitted.findCommitted(commitOffset);
        change != null;
        change = uncommitted.findCommitted(commitOffset)) {
      uncommitted.removeFirst();
      refusedCount += applyChange(change) ? 0 : 1;
    }
    return refusedCount;
  }

  /**
   * As {@link #commitChanges}, but stops within a removal after {@code maxRemovedCount} messages.
   *
   * @return the offset below which all records are applied, or -1 if all changes are
   */
  public long commitSlice(long commitOffset, int maxRemovedCount) {
    return uncommitted.commitSlice(commitOffset, maxRemovedCount, this);
  }

  @Nullable SlicedRemoval beginRemoval(RetainedChange change) {
    return switch (change) {
      case Removal removal ->
          new SlicedRemoval(
              listTopics(removal).stream().filter(messagesByTopic::containsKey),
              topic -> deleteTopic(topic, removal),
              () ->
                  archive.removeMessages(
                      each -> removesMessage(removal, each.stored(), each.clientKey())));
      case TransferRemoval removal ->
          new SlicedRemoval(
              findTransferredMessages(removal.streamId()),
              each -> removeMessage(each.stored().topic()),
              () -> transfersByStreamId.remove(removal.streamId()));
      case RetainedChange.TransferArchival archival -> archive.beginArchival(archival);
      default -> null;
    };
  }

  /** Returns the message of the record at {@code offset}, if the table has its content. */
  public @Nullable RetainedMessage findMessage(long offset) {
    Stored stored = messagesByOffset.get(offset);
    RetainedMessage retained = stored == null ? null : StoredMessageCodec.decodeMessage(stored);
    return retained == null || retained.isReference() ? null : retained;
  }

  /**
   * Returns whether this shard has set or removed the message of {@code topic}, which supersedes
   * one that the catch-all stream retained before this stream was created.
   */
  public boolean hasChangedTopic(String topic) {
    return hasMessage(topic) || tombstones.containsTopic(topic);
  }

  /** As {@link #hasChangedTopic}, for the changes below {@code endOffset}. */
  public boolean hasChangedTopicBelow(String topic, long endOffset) {
    return hasChangedTopic(topic) && tombstones.getFirstChangeOffset(topic) < endOffset;
  }

  /**
   * Passes the messages below {@code endOffset} that match {@code filter} to {@code visitor} in
   * topic order, until it returns false. Only topics that start with the filter's literal prefix
   * are examined.
   *
   * @param afterTopic where an earlier scan stopped, or the empty string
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
    String start = afterTopic.isEmpty() ? prefix : afterTopic;
    int topicCount = 0;
    String lastTopic = null;
    for (Stored stored : messagesByTopic.tailMap(start, afterTopic.isEmpty()).values()) {
      String topic = stored.topic();
      if (!(hasWildcard ? topic.startsWith(prefix) : topic.equals(prefix))) {
        return null;
      }
      if (lastTopic != null) {
        return lastTopic;
      }
      if ((stored.offset() < endOffset
              && TopicFilter.matches(filter, topic)
              && !visitor.test(StoredMessageCodec.decodeMessage(stored)))
          || ++topicCount >= maxTopicCount) {
        lastTopic = topic;
      }
    }
    return null;
  }

  /** Returns the complete, committed messages below {@code endOffset}, in topic order. */
  public List<RetainedMessage> listMessages(long endOffset) {
    return messagesByTopic.values().stream()
        .filter(stored -> stored.offset() < endOffset && !releasedOffsets.contains(stored.offset()))
        .map(stored -> StoredMessageCodec.decodeMessage(stored))
        .filter(retained -> !retained.isReference())
        .toList();
  }

  /** Returns whether the table holds neither a message nor an uncommitted change. */
  public boolean isUnused() {
    return messagesByTopic.isEmpty() && uncommitted.getChanges().isEmpty();
  }

  /** Returns changes that rebuild the table through {@link #applyChange}. They never change. */
  public List<RetainedChange> listChanges() {
    List<RetainedChange> changes = new ArrayList<>(getCount() + uncommitted.getChanges().size());

    List<String> releasedTopics = new ArrayList<>();
    for (Stored stored : messagesByTopic.values()) {
      if (releasedOffsets.contains(stored.offset())) {
        releasedTopics.add(stored.topic());
      }
      changes.add(new Update(stored, Policy.UNLIMITED, clientKeysByOffset.get(stored.offset())));
    }
    releasedTopics.forEach(
        topic -> changes.add(new QuotaRelease(0, Long.MAX_VALUE, List.of(topic))));
    changes.addAll(tombstones.listChanges());
    changes.addAll(transfersByStreamId.values());
    changes.addAll(archive.listChanges());
    changes.addAll(uncommitted.getChanges());
    return changes;
  }

  /** Applies a committed {@code change}, and returns false if its message did not fit. */
  public boolean applyChange(RetainedChange change) {
    uncommitted.restartRemoval();
    resetExpiredUsage();
    return switch (change) {
      case Update update -> applyUpdate(update);
      case Removal _, TransferRemoval _ -> {
        Objects.requireNonNull(beginRemoval(change)).complete();
        yield true;
      }
      case Expiry expiry -> {
        for (int count = 0;
            count < EXPIRY_BATCH_COUNT && hasExpiryBefore(expiry.nowMs());
            count++) {
          deleteTopic(expiringMessages.getFirst().topic(), expiry);
        }
        yield true;
      }
      case Transfer transfer -> {
        transfersByStreamId.putIfAbsent(transfer.streamId(), transfer);
        yield true;
      }
      case RetainedChange.ArchiveChange archiveChange -> {
        archive.applyChange(archiveChange);
        yield true;
      }
      case TransferCancellation cancellation -> {
        transfersByStreamId.remove(cancellation.streamId());
        yield true;
      }
      case Supersession supersession -> {
        listMessagesBelow(supersession.checkedOffset(), supersession.topics())
            .forEach(stored -> removeMessage(stored.topic()));
        yield true;
      }
      case QuotaRelease release -> {
        listMessagesBelow(release.checkedOffset(), release.topics()).forEach(this::releaseQuota);
        yield true;
      }
      case FirstChanges firstChanges -> {
        tombstones.restoreFirstChanges(firstChanges);
        yield true;
      }
      case PendingTombstone tombstone -> {
        tombstones.addTombstone(tombstone);
        yield true;
      }
      case TombstoneCollection collection -> {
        tombstones.applyCollection(collection, this::hasMessage);
        yield true;
      }
    };
  }

  private List<Stored> listMessagesBelow(long endOffset, List<String> topics) {
    return topics.stream()
        .flatMap(topic -> Stream.ofNullable(messagesByTopic.get(topic)))
        .filter(stored -> stored.offset() < endOffset)
        .toList();
  }

  private void releaseQuota(Stored stored) {
    if (releasedOffsets.add(stored.offset())) {
      usage.addBytes(stored.topic(), clientKeysByOffset.get(stored.offset()), -stored.sizeBytes());
      releasedBytes += stored.sizeBytes();
    }
  }

  Stream<Update> findTransferredMessages(int streamId) {
    Transfer transfer = transfersByStreamId.get(streamId);
    return transfer == null
        ? Stream.empty()
        : findMessages(transfer.template())
            .filter(stored -> stored.offset() < transfer.endOffset())
            .map(each -> new Update(each, Policy.UNLIMITED, clientKeysByOffset.get(each.offset())));
  }

  private List<String> listTopics(Removal removal) {
    List<String> topics =
        new RemovalMatcher(template, removal).listKeyTopics(messagesByTopic.navigableKeySet());
    if (usage.getClientBytes(removal.clientKey()) > 0 || releasedBytes > 0) {
      clientKeysByOffset.forEachLong(
          (offset, clientKey) -> {
            if (clientKey == removal.clientKey()) {
              topics.add(Objects.requireNonNull(messagesByOffset.get(offset)).topic());
            }
          });
    }
    return topics;
  }

  /** A message that does not fit still removes its predecessor, which would otherwise be stale. */
  private boolean applyUpdate(Update change) {
    Stored stored = change.stored();
    if (!template.isCatchAll() && !hasChangedTopic(stored.topic())) {
      tombstones.addFirstChange(stored.topic(), stored.offset());
    }
    removeMessage(stored.topic());
    archive.removeTopic(stored.topic());
    reclaimExpiredBytes(change);
    if (stored.encoded().length == 0) {
      deleteTopic(stored.topic(), change);
      return true;
    }
    if (getSizeBytes() + stored.sizeBytes() > change.policy().maxBytes()) {
      deleteTopic(stored.topic(), change);
      return false;
    }
    putMessage(stored, change.clientKey());
    return true;
  }

  /** Removes expired messages of the size of {@code update}, and more if it does not fit yet. */
  private void reclaimExpiredBytes(Update update) {
    long sizeBytes = update.stored().sizeBytes();
    long maxBytes = update.policy().maxBytes();
    long targetBytes = Math.min(getSizeBytes(), maxBytes) - sizeBytes;
    while (sizeBytes <= maxBytes
        && sizeBytes > 0
        && getSizeBytes() > targetBytes
        && hasExpiryBefore(update.policy().nowMs())) {
      deleteTopic(expiringMessages.getFirst().topic(), update);
    }
  }

  /** Leaves no tombstones. */
  public void removeAllMessages() {
    uncommitted.restartRemoval();
    resetExpiredUsage();
    List.copyOf(messagesByTopic.keySet()).forEach(this::removeMessage);
  }

  void putMessage(Stored stored, long clientKey) {
    messagesByTopic.put(stored.topic(), stored);
    messagesByOffset.put(stored.offset(), stored);
    if (stored.expiresAtMs() != NEVER) {
      expiringMessages.addMessage(stored);
    }
    if (clientKey != Publication.NO_CLIENT) {
      clientKeysByOffset.put(stored.offset(), clientKey);
    }
    usage.addBytes(stored.topic(), clientKey, stored.sizeBytes());
    wills.onMessageChanged(stored.topic());
  }

  /** Removes the message of {@code topic} without a replacement. */
  private void deleteTopic(String topic, RetainedChange cause) {
    removeMessage(topic);
    if (!template.isCatchAll()) {
      tombstones.addTombstone(new PendingTombstone(topic, cause.getOffset()));
    }
  }

  private void removeMessage(String topic) {
    Stored stored = messagesByTopic.remove(topic);
    if (stored != null) {
      messagesByOffset.remove(stored.offset());
      wills.onMessageChanged(topic);
      expiringMessages.removeMessage(stored);
      long clientKey = clientKeysByOffset.remove(stored.offset());
      if (releasedOffsets.remove(stored.offset())) {
        releasedBytes -= stored.sizeBytes();
      } else {
        usage.addBytes(topic, clientKey, -stored.sizeBytes());
      }
    }
  }
}
