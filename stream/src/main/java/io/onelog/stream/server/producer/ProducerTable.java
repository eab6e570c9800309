package io.onelog.stream.server.producer;

import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.shard.ProduceResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent Kafka producers of one shard. An <em>active</em> one has its latest batches, and
 * an <em>idle</em> one only a row with its last sequence. Neither depends on the log's retention.
 */
public final class ProducerTable {
  /** Kafka clients keep at most this many batches of a partition in flight to one node. */
  private static final int REMEMBERED_BATCH_COUNT = 5;

  /** The heap cost of a producer with all of its batches. */
  public static final int PRODUCER_BYTES = 440;

  private static final int FIRST_SEQUENCE_BYTES = 80;

  /** A sequence precedes those that are less than this far ahead of it. */
  public static final int MAX_SEQUENCE_DISTANCE = 1 << 30;

  /** Ordered from the least to the most recently active producer. */
  private final LinkedHashMap<Long, ActiveProducer> batchesByProducer = new LinkedHashMap<>();

  /** By producer id, without those whose first sequence is 0. */
  private final SortedMap<Long, Integer> firstSequences = new TreeMap<>();

  private final IdleProducers idleProducers = new IdleProducers();
  private final ProducerHolders holders = new ProducerHolders();
  private final PinnedBatches pinnedBatches = new PinnedBatches();
  private long maxForgottenProducerId = RecordBatch.NO_PRODUCER_ID;
  private long loggedTimeMs;

  /**
   * An appended batch.
   *
   * @param appendTimeMillis as in {@link ProduceResult}
   * @param loggedTimeMs the time for which the shard had been led, which no clock jump affects
   * @param fingerprint a hash of the records without their timestamps, which a retry may renew
   */
  public record Batch(
      long producerId,
      int epoch,
      int baseSequence,
      int recordCount,
      long baseOffset,
      long appendTimeMillis,
      long loggedTimeMs,
      long fingerprint) {

    boolean hasSequences(RecordBatch batch) {
      return epoch == batch.getProducerEpoch()
          && baseSequence == batch.getBaseSequence()
          && recordCount == batch.getRecordCount();
    }

    long getEndOffset() {
      return baseOffset + recordCount;
    }

    /** Sequences wrap to 0 after {@link Integer#MAX_VALUE}. */
    int getNextSequence() {
      return (baseSequence + recordCount) & Integer.MAX_VALUE;
    }
  }

  /** The shard has appended every record of the producer's epoch from {@code sequence} on. */
  record FirstSequence(long producerId, int sequence) {}

  /** The end of a producer's last batch. */
  public record Summary(long producerId, int epoch, int nextSequence, long loggedTimeMs) {}

  /** The latest batches. A subclass has the holder without the cost of another object. */
  @SuppressWarnings("serial")
  private static final class ActiveProducer extends ArrayDeque<Batch> {
    char holderId;

    ActiveProducer(char holderId) {
      super(REMEMBERED_BATCH_COUNT);
      this.holderId = holderId;
    }
  }

  /** The holder of an active producer. */
  record Holding(long producerId, char holderId) {}

  /** A boundary between the batches of one producer. */
  private record Position(int epoch, int sequence, long offset) {}

  /** Returns how far {@code toSequence} is ahead of {@code fromSequence}, across a wrap. */
  public static int computeDistance(int fromSequence, int toSequence) {
    return (toSequence - fromSequence) & Integer.MAX_VALUE;
  }

  /** Returns the latest appended batch that {@code batch} repeats, if it is still remembered. */
  public @Nullable Batch findDuplicate(RecordBatch batch, long fingerprint) {
    ArrayDeque<Batch> batches = batchesByProducer.get(batch.getProducerId());
    Batch original = batches == null ? null : findOriginal(batches.reversed(), batch, fingerprint);
    if (original != null) {
      return original;
    }
    Batch pinned = pinnedBatches.findDuplicate(batch);
    return pinned != null && pinned.fingerprint() == fingerprint ? pinned : null;
  }

  /** Returns the one of a producer's {@code batches} that {@code batch} repeats, if any. */
  private static @Nullable Batch findOriginal(
      Iterable<Batch> batches, RecordBatch batch, long fingerprint) {
    for (Batch appended : batches) {
      if (appended.hasSequences(batch) && appended.fingerprint() == fingerprint) {
        return appended;
      }
    }
    return null;
  }

  /** Returns the batch that the producer's next one removes from its last five, if any. */
  public @Nullable Batch findNextEvictedBatch(long producerId) {
    ArrayDeque<Batch> batches = batchesByProducer.get(producerId);
    return batches != null && batches.size() == REMEMBERED_BATCH_COUNT ? batches.getFirst() : null;
  }

  PinnedBatches getPinnedBatches() {
    return pinnedBatches;
  }

  /**
   * Returns whether {@code batch} repeats one that is older than all listed ones, of which an idle
   * producer has none. A client can also resend it that late if it was in flight to a former leader
   * while later ones went to the next.
   */
  public boolean isUnlistedDuplicate(RecordBatch batch) {
    Position listStart = findListStart(batch.getProducerId());
    if (listStart == null) {
      return false;
    }
    int distance = computeDistance(batch.getBaseSequence(), listStart.sequence());
    return listStart.epoch() == batch.getProducerEpoch()
        && batch.getBaseSequence() >= 0
        && distance >= batch.getRecordCount()
        && distance < MAX_SEQUENCE_DISTANCE
        && distance
            <= computeDistance(getFirstSequence(batch.getProducerId()), listStart.sequence());
  }

  /** Returns the offset below which a known producer's unlisted batches lie. */
  public long getUnlistedEndOffset(long producerId) {
    return Objects.requireNonNull(findListStart(producerId)).offset();
  }

  /** Returns where the listed batches of {@code producerId} start, or null if it is unknown. */
  private @Nullable Position findListStart(long producerId) {
    ArrayDeque<Batch> batches = batchesByProducer.get(producerId);
    if (batches == null) {
      return findEnd(producerId);
    }
    Batch oldest = batches.getFirst();
    return new Position(oldest.epoch(), oldest.baseSequence(), oldest.baseOffset());
  }

  /** Returns where the last batch of {@code producerId} ends, or null if it is unknown. */
  private @Nullable Position findEnd(long producerId) {
    ArrayDeque<Batch> batches = batchesByProducer.get(producerId);
    if (batches != null) {
      Batch last = batches.getLast();
      return new Position(last.epoch(), last.getNextSequence(), last.getEndOffset());
    }
    IdleProducers.Row row = idleProducers.findRow(producerId);
    return row == null ? null : new Position(row.epoch(), row.nextSequence(), row.endOffset());
  }

  /**
   * Checks that {@code batch} is its producer's next one. An unknown producer must start at 0 or
   * else a later batch could overtake a refused first one.
   *
   * @throws InvalidBatchException if it is not
   */
  public void checkSequence(RecordBatch batch) {
    Position last = findEnd(batch.getProducerId());
    if (last != null && batch.getProducerEpoch() < last.epoch()) {
      throw new InvalidBatchException(
          ProduceError.INVALID_PRODUCER_EPOCH,
          "producerEpoch=" + batch.getProducerEpoch() + " is below currentEpoch=" + last.epoch());
    }
    int expectedSequence =
        last != null && batch.getProducerEpoch() == last.epoch() ? last.sequence() : 0;
    if (batch.getBaseSequence() != expectedSequence && !reusesLastSequences(batch)) {
      throw new InvalidBatchException(
          ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER,
          "baseSequence=" + batch.getBaseSequence() + ", expectedSequence=" + expectedSequence);
    }
  }

  /**
   * Returns whether the producer has appended a record with the first sequence of {@code batch}.
   */
  public boolean isSequenceUsed(RecordBatch batch) {
    Position last = findEnd(batch.getProducerId());
    return last != null
        && last.epoch() == batch.getProducerEpoch()
        && computeDistance(last.sequence(), batch.getBaseSequence()) > MAX_SEQUENCE_DISTANCE;
  }

  /** Returns the base offset of the last batch of an active producer. */
  public long getLastBatchOffset(long producerId) {
    return Objects.requireNonNull(batchesByProducer.get(producerId)).getLast().baseOffset();
  }

  /** KafkaJS gives the sequences of an unanswered batch to the records of another send. */
  public boolean reusesLastSequences(RecordBatch batch) {
    ArrayDeque<Batch> batches = batchesByProducer.get(batch.getProducerId());
    return batches != null && batches.getLast().hasSequences(batch);
  }

  void addBatch(Batch batch) {
    ActiveProducer batches = batchesByProducer.get(batch.producerId());
    if (batches == null || batches.getLast().epoch() != batch.epoch()) {
      batches = new ActiveProducer(findOrAddHolding(batch.producerId()));
      idleProducers.removeRow(batch.producerId());
    } else if (batches.size() == REMEMBERED_BATCH_COUNT) {
      batches.removeFirst();
    }
    batches.addLast(batch);
    batchesByProducer.putLast(batch.producerId(), batches);
    advanceLoggedTime(batch.loggedTimeMs());
    pinnedBatches.expireBatches(batch.loggedTimeMs());
  }

  /**
   * Returns the active producer that wrote least recently, if before {@code timeMs}, or else a
   * negative id.
   */
  public long findOldestActiveProducer(long timeMs) {
    if (batchesByProducer.isEmpty()) {
      return RecordBatch.NO_PRODUCER_ID;
    }
    Batch oldest = batchesByProducer.firstEntry().getValue().getLast();
    return oldest.loggedTimeMs() < timeMs ? oldest.producerId() : RecordBatch.NO_PRODUCER_ID;
  }

  /** As {@link #findOldestActiveProducer}, for the idle producers. */
  public long findOldestIdleProducer(long timeMs) {
    IdleProducers.Row oldest = idleProducers.findOldestRow();
    return oldest != null && oldest.loggedTimeMs() < timeMs
        ? oldest.producerId()
        : RecordBatch.NO_PRODUCER_ID;
  }

  /** Returns the last epoch of {@code producerId}, or -1 if it is unknown. */
  public int getEpoch(long producerId) {
    Position end = findEnd(producerId);
    return end == null ? -1 : end.epoch();
  }

  /** Returns whether {@code producerId} is known, and has not written since {@code timeMs}. */
  public boolean hasLastWrittenBefore(long producerId, long timeMs) {
    ArrayDeque<Batch> batches = batchesByProducer.get(producerId);
    IdleProducers.Row row = batches == null ? idleProducers.findRow(producerId) : null;
    return batches != null
        ? batches.getLast().loggedTimeMs() < timeMs
        : row != null && row.loggedTimeMs() < timeMs;
  }

  public boolean isActive(long producerId) {
    return batchesByProducer.containsKey(producerId);
  }

  public boolean hasProducer(long producerId) {
    return isActive(producerId) || idleProducers.findRow(producerId) != null;
  }

  /** Returns the idle and the active producers. */
  public List<Summary> listProducers() {
    List<Summary> producers = new ArrayList<>();
    for (IdleProducers.Page page : idleProducers.listPages()) {
      page.forEachRow(
          row ->
              producers.add(
                  new Summary(
                      row.producerId(), row.epoch(), row.nextSequence(), row.loggedTimeMs())));
    }
    for (ArrayDeque<Batch> batches : batchesByProducer.values()) {
      Batch last = batches.getLast();
      producers.add(
          new Summary(
              last.producerId(), last.epoch(), last.getNextSequence(), last.loggedTimeMs()));
    }
    return producers;
  }

  public int getActiveCount() {
    return batchesByProducer.size();
  }

  public long getSizeBytes() {
    return (long) getActiveCount() * PRODUCER_BYTES
        + (long) idleProducers.getRowCount() * IdleProducers.ROW_BYTES
        + (long) firstSequences.size() * FIRST_SEQUENCE_BYTES
        + pinnedBatches.getSizeBytes();
  }

  public int getFirstSequence(long producerId) {
    return firstSequences.isEmpty() ? 0 : firstSequences.getOrDefault(producerId, 0);
  }

  /**
   * Returns the producer's first sequence as of the append of {@code batch}. It advances long
   * before the sequences can wrap around to it.
   */
  public int computeFirstSequence(RecordBatch batch) {
    Position last = findEnd(batch.getProducerId());
    if (last == null || last.epoch() != batch.getProducerEpoch()) {
      return batch.getBaseSequence();
    }
    int firstSequence = getFirstSequence(batch.getProducerId());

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

  /** Makes {@code producerId} idle. An accepted loss may have removed its batches. */
  void shrinkProducer(long producerId) {
    ArrayDeque<Batch> batches = batchesByProducer.get(producerId);
    if (batches != null) {
      Batch last = batches.getLast();
      putIdleProducer(
          new IdleProducers.Row(
              producerId,
              last.epoch(),
              last.getNextSequence(),
              last.getEndOffset(),
              last.loggedTimeMs()));
    }
  }

  void putIdleProducer(IdleProducers.Row row) {
    char holderId = findOrAddHolding(row.producerId());
    batchesByProducer.remove(row.producerId());
    idleProducers.putRow(row.withHolder(holderId));
    advanceLoggedTime(row.loggedTimeMs());
  }

  /** Returns the holder of a producer that is about to be stored, and counts a new one. */
  private char findOrAddHolding(long producerId) {
    if (!hasProducer(producerId)) {
      holders.addCount(ProducerHolders.NO_HOLDER, 1);
    }
    return getHolderId(producerId);
  }

  char getHolderId(long producerId) {
    ActiveProducer active = batchesByProducer.get(producerId);
    if (active != null) {
      return active.holderId;
    }
    IdleProducers.Row row = idleProducers.findRow(producerId);
    return row == null ? ProducerHolders.NO_HOLDER : row.holderId();
  }

  /** Does nothing for an unknown producer, whose batches an accepted loss may have removed. */
  void setHolderId(long producerId, char holderId) {
    ActiveProducer active = batchesByProducer.get(producerId);
    IdleProducers.Row row = active == null ? idleProducers.findRow(producerId) : null;
    if (active != null || row != null) {
      holders.addCount(getHolderId(producerId), -1);
      holders.addCount(holderId, 1);
    }
    if (active != null) {
      active.holderId = holderId;
    } else if (row != null) {
      idleProducers.putRow(row.withHolder(holderId));
    }
  }

  public ProducerHolders getHolders() {
    return holders;
  }

  List<Holding> listActiveHoldings() {
    return batchesByProducer.entrySet().stream()
        .filter(entry -> entry.getValue().holderId != ProducerHolders.NO_HOLDER)
        .map(entry -> new Holding(entry.getKey(), entry.getValue().holderId))
        .toList();
  }

  void forgetProducer(long producerId) {
    if (hasProducer(producerId)) {
      holders.addCount(getHolderId(producerId), -1);
    }
    firstSequences.remove(producerId);
    batchesByProducer.remove(producerId);
    idleProducers.removeRow(producerId);
    maxForgottenProducerId = Math.max(maxForgottenProducerId, producerId);
  }

  IdleProducers getIdleProducers() {
    return idleProducers;
  }

  public long getMaxForgottenProducerId() {
    return maxForgottenProducerId;
  }

  void advanceLoggedTime(long timeMs) {
    loggedTimeMs = Math.max(loggedTimeMs, timeMs);
  }

  /** Returns a lower bound of the time for which the shard has been led. */
  public long getLoggedTimeMs() {
    return loggedTimeMs;
  }

  /** Returns the batches in an order in which adding them rebuilds this table. */
  List<Batch> listBatches() {
    List<Batch> batches = new ArrayList<>(getActiveCount());
    batchesByProducer.values().forEach(batches::addAll);
    return batches;
  }
}
