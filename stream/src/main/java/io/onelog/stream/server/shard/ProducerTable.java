package io.onelog.stream.server.shard;

import io.onelog.stream.mapping.MessageFingerprint;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest batches of each idempotent Kafka producer in one shard. */
final class ProducerTable {
  /** Kafka clients keep at most this many batches of a partition in flight to one node. */
  private static final int REMEMBERED_BATCH_COUNT = 5;

  /** The heap cost of a producer with all of its batches. */
  static final int PRODUCER_BYTES = 440;

  /** The {@link Batch#maxTimestamp} of a batch that version 0.1.0 has appended. */
  static final long UNKNOWN_TIMESTAMP = Long.MIN_VALUE;

  /** The {@link FirstSequence#sequence} of a producer that an earlier release has adopted. */
  static final int UNKNOWN_FIRST_SEQUENCE = -1;

  /** A sequence precedes those that are less than this far ahead of it. */
  static final int MAX_SEQUENCE_DISTANCE = 1 << 30;

  /** Ordered from the least to the most recently active producer. */
  private final LinkedHashMap<Long, ArrayDeque<Batch>> batchesByProducer = new LinkedHashMap<>();

  /** By producer id, without those whose first sequence is 0. */
  private final SortedMap<Long, Integer> firstSequences = new TreeMap<>();

  private final ExpiredProducers expiredProducers = new ExpiredProducers();
  private final ProducerArchive archive = new ProducerArchive();
  private final PinnedBatches pinnedBatches = new PinnedBatches();
  private long maxExpiredProducerId = RecordBatch.NO_PRODUCER_ID;
  private long loggedTimeMs;

  /**
   * An appended batch.
   *
   * @param appendTimeMillis as in {@link ProduceResult}
   * @param loggedTimeMs the time for which the shard had been led, which no clock jump affects
   * @param maxTimestamp the greatest timestamp that the producer has sent, in this batch or earlier
   * @param fingerprint a hash of the records without their timestamps, which a retry may renew, or
   *     {@link MessageFingerprint#UNKNOWN}
   */
  record Batch(
      long producerId,
      int epoch,
      int baseSequence,
      int recordCount,
      long baseOffset,
      long appendTimeMillis,
      long loggedTimeMs,
      long maxTimestamp,
      long fingerprint) {
    Batch withLoggedTime(long newLoggedTimeMs) {
      return new Batch(
          producerId,
          epoch,
          baseSequence,
          recordCount,
          baseOffset,
          appendTimeMillis,
          newLoggedTimeMs,
          maxTimestamp,
          fingerprint);
    }

    boolean hasSequences(RecordBatch batch) {
      return epoch == batch.getProducerEpoch()
          && baseSequence == batch.getBaseSequence()
          && recordCount == batch.getRecordCount();
    }

    boolean mayHaveFingerprint(long otherFingerprint) {
      return fingerprint == otherFingerprint || fingerprint == MessageFingerprint.UNKNOWN;
    }

    /** Sequences wrap to 0 after {@link Integer#MAX_VALUE}. */
    int getNextSequence() {
      return (baseSequence + recordCount) & Integer.MAX_VALUE;
    }
  }

  /** The shard has appended every record of the producer's epoch from {@code sequence} on. */
  record FirstSequence(long producerId, int sequence) {}

  /** Returns how far {@code toSequence} is ahead of {@code fromSequence}, across a wrap. */
  static int computeDistance(int fromSequence, int toSequence) {
    return (toSequence - fromSequence) & Integer.MAX_VALUE;
  }

  /** Returns the appended batch that {@code batch} repeats, if it is still remembered. */
  @Nullable Batch findDuplicate(RecordBatch batch, long fingerprint) {
    ArrayDeque<Batch> batches = batchesByProducer.get(batch.getProducerId());
    Batch original = batches == null ? null : findOriginal(batches, batch, fingerprint);
    if (original != null) {
      return original;
    }
    Batch pinned = pinnedBatches.findDuplicate(batch);
    return pinned != null && pinned.mayHaveFingerprint(fingerprint) ? pinned : null;
  }

  /** Returns the one of a producer's {@code batches} that {@code batch} repeats, if any. */
  static @Nullable Batch findOriginal(
      Iterable<Batch> batches, RecordBatch batch, long fingerprint) {
    for (Batch appended : batches) {
      if (appended.hasSequences(batch) && appended.mayHaveFingerprint(fingerprint)) {
        return appended;
      }
    }
    return null;
  }

  /** Returns the batch that the producer's next one removes from its last five, if any. */
  @Nullable Batch findNextEvictedBatch(long producerId) {
    ArrayDeque<Batch> batches = batchesByProducer.get(producerId);
    return batches != null && batches.size() == REMEMBERED_BATCH_COUNT ? batches.getFirst() : null;
  }

  PinnedBatches getPinnedBatches() {
    return pinnedBatches;
  }

  /**
   * Returns whether {@code batch} repeats one that is older than all remembered ones. A client can
   * resend it that late if it was in flight to a former leader while later ones went to the next.
   */
  boolean isForgottenDuplicate(RecordBatch batch) {
    ArrayDeque<Batch> batches = batchesByProducer.get(batch.getProducerId());
    int firstSequence = getFirstSequence(batch.getProducerId());
    if (batches == null || firstSequence == UNKNOWN_FIRST_SEQUENCE) {
      return false;
    }
    Batch oldest = batches.getFirst();
    int distance = computeDistance(batch.getBaseSequence(), oldest.baseSequence());
    return oldest.epoch() == batch.getProducerEpoch()
        && batch.getBaseSequence() >= 0
        && distance >= batch.getRecordCount()
        && distance < MAX_SEQUENCE_DISTANCE
        && distance <= computeDistance(firstSequence, oldest.baseSequence());
  }

  /** Returns the offset of the oldest remembered batch of a known producer. */
  long getOldestOffset(long producerId) {
    return Objects.requireNonNull(batchesByProducer.get(producerId)).getFirst().baseOffset();
  }

  /**
   * Checks that {@code batch} is its producer's next one. An unknown producer must start at 0 or
   * else a later batch could overtake a refused first one.
   *
   * @throws InvalidBatchException if it is not
   */
  void checkSequence(RecordBatch batch) {
    ArrayDeque<Batch> batches = batchesByProducer.get(batch.getProducerId());

    Batch last = batches == null ? null : batches.getLast();
    if (last != null && batch.getProducerEpoch() < last.epoch()) {
      throw new InvalidBatchException(
          ProduceError.INVALID_PRODUCER_EPOCH,
          "producerEpoch=" + batch.getProducerEpoch() + " is below currentEpoch=" + last.epoch());
    }
    int expectedSequence =
        last != null && batch.getProducerEpoch() == last.epoch() ? last.getNextSequence() : 0;
    if (batch.getBaseSequence() != expectedSequence && !reusesLastSequences(batch)) {
      throw new InvalidBatchException(
          ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER,
          "baseSequence=" + batch.getBaseSequence() + ", expectedSequence=" + expectedSequence);
    }
  }

  /** KafkaJS gives the sequences of an unanswered batch to the records of another send. */
  boolean reusesLastSequences(RecordBatch batch) {
    ArrayDeque<Batch> batches = batchesByProducer.get(batch.getProducerId());
    return batches != null && batches.getLast().hasSequences(batch);
  }

  void addBatch(Batch batch) {
    ArrayDeque<Batch> batches = batchesByProducer.get(batch.producerId());
    if (batches == null || batches.getLast().epoch() != batch.epoch()) {
      batches = new ArrayDeque<>(REMEMBERED_BATCH_COUNT);
    } else if (batches.size() == REMEMBERED_BATCH_COUNT) {
      batches.removeFirst();
    }
    batches.addLast(batch);
    batchesByProducer.putLast(batch.producerId(), batches);
    loggedTimeMs = Math.max(loggedTimeMs, batch.loggedTimeMs());
    pinnedBatches.expireBatches(batch.loggedTimeMs());
  }

  /**
   * Returns the least recently active producer if it last wrote before {@code timeMs}, or else a
   * negative id.
   */
  long findProducerIdleSince(long timeMs) {
    if (batchesByProducer.isEmpty()) {
      return RecordBatch.NO_PRODUCER_ID;
    }
    Batch oldest = batchesByProducer.firstEntry().getValue().getLast();
    return oldest.loggedTimeMs() < timeMs ? oldest.producerId() : RecordBatch.NO_PRODUCER_ID;
  }

  boolean hasProducer(long producerId) {
    return batchesByProducer.containsKey(producerId);
  }

  int getCount() {
    return batchesByProducer.size();
  }

  long getSizeBytes() {
    return (long) getCount() * PRODUCER_BYTES + pinnedBatches.getSizeBytes();
  }

  int getFirstSequence(long producerId) {
    return firstSequences.isEmpty() ? 0 : firstSequences.getOrDefault(producerId, 0);
  }

  /**
   * Returns the producer's first sequence as of the append of {@code batch}. It advances long
   * before the sequences can wrap around to it.
   */
  int computeFirstSequence(RecordBatch batch) {
    ArrayDeque<Batch> batches = batchesByProducer.get(batch.getProducerId());
    if (batches == null || batches.getLast().epoch() != batch.getProducerEpoch()) {
      return batch.getBaseSequence();
    }
    int firstSequence = getFirstSequence(batch.getProducerId());
    if (firstSequence == UNKNOWN_FIRST_SEQUENCE) {
      return batches.getFirst().baseSequence();
    }
    return computeDistance(firstSequence, batch.getBaseSequence()) < MAX_SEQUENCE_DISTANCE
        ? firstSequence
        : (batch.getBaseSequence() - MAX_SEQUENCE_DISTANCE / 2) & Integer.MAX_VALUE;
  }

  void setFirstSequence(long producerId, int sequence) {
    if (sequence == 0) {
      firstSequences.remove(producerId);
    } else {
      firstSequences.put(producerId, sequence);
    }
  }

  List<FirstSequence> listFirstSequences() {
    return firstSequences.entrySet().stream()
        .map(entry -> new FirstSequence(entry.getKey(), entry.getValue()))
        .toList();
  }

  ProducerArchive getArchive() {
    return archive;
  }

  /** Returns the entry index at which the archive's chain of {@code producerId} starts or ends. */
  long getArchiveHeadIndex(long producerId) {
    if (!archive.isEmpty()) {
      return archive.getHeadIndex(producerId);
    }
    return maxExpiredProducerId < 0
        ? ProducerArchive.CHAIN_END
        : ProducerArchive.TRUNCATED_CHAIN_END;
  }

  /** Returns the state of a known producer, for the entry {@code entryIndex}. */
  ProducerArchive.Node createArchiveNode(long producerId, long entryIndex) {
    return new ProducerArchive.Node(
        producerId,
        entryIndex,
        getArchiveHeadIndex(producerId),
        getFirstSequence(producerId),
        List.copyOf(Objects.requireNonNull(batchesByProducer.get(producerId))));
  }

  void expireProducer(long producerId) {
    long maxTimestamp = getMaxTimestamp(producerId);
    if (maxTimestamp != UNKNOWN_TIMESTAMP) {
      expiredProducers.addRange(
          new ExpiredProducers.Range(
              producerId, producerId, maxTimestamp, getMaxSequence(producerId)));
    }
    firstSequences.remove(producerId);
    batchesByProducer.remove(producerId);
    maxExpiredProducerId = Math.max(maxExpiredProducerId, producerId);
  }

  /** The last batch has a lower sequence than its predecessors if the sequences have wrapped. */
  long getMaxSequence(long producerId) {
    ArrayDeque<Batch> batches = batchesByProducer.get(producerId);
    // The bound applies to epoch 0, whose batches a later epoch has replaced.
    return batches == null || batches.getLast().epoch() != 0
        ? ExpiredProducers.UNKNOWN_SEQUENCE
        : batches.stream().mapToLong(Batch::baseSequence).max().orElseThrow();
  }

  long getMaxTimestamp(long producerId) {
    ArrayDeque<Batch> batches = batchesByProducer.get(producerId);
    return batches == null ? UNKNOWN_TIMESTAMP : batches.getLast().maxTimestamp();
  }

  ExpiredProducers getExpiredProducers() {
    return expiredProducers;
  }

  long getMaxExpiredProducerId() {
    return maxExpiredProducerId;
  }

  long getLoggedTimeMs() {
    return loggedTimeMs;
  }

  /** Returns the remembered batches of {@code producerId}, oldest first. */

  /** Returns the batches in an order in which adding them rebuilds this table. */
  List<Batch> listBatches() {
    List<Batch> batches = new ArrayList<>(getCount());
    batchesByProducer.values().forEach(batches::addAll);
    return batches;
  }
}
