package io.onelog.stream.server.transaction;

import io.onelog.replication.TransactionRange;
import io.onelog.stream.record.RecordBatch;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one shard, as of the end of its log. It lists the open ones and the latest
 * aborted ones. Any other transactional batch from {@link #getListedStartOffset} on is committed.
 */
public final class TransactionTable {
  private static final int OPEN_TRANSACTION_BYTES = 180;
  private static final int LAST_MARKER_BYTES = 96;
  public static final int ABORTED_RANGE_BYTES = 88;

  /** The last marker of a producer. */
  public record LastMarker(long producerId, long transactionNumber, int coordinatorEpoch) {}

  private final Map<Long, OpenTransaction> openByProducer = new HashMap<>();
  private final NavigableMap<Long, OpenTransaction> openByFirstOffset = new TreeMap<>();

  /** In the order of the markers. */
  private final SequencedMap<Long, LastMarker> lastMarkersByProducer = new LinkedHashMap<>();

  private final TransactionRanges aborted = new TransactionRanges();

  /** Those whose markers may be uncommitted. A stored snapshot is committed, and so omits them. */
  private final TransactionRanges ending = new TransactionRanges();

  /** Stands for this table in a {@link MarkerCache}, which must not keep the table alive. */
  private final Object cacheKey = new Object();

  private long listedStartOffset;
  private long transactionalIdBytes;
  private boolean isDiscarded;

  /**
   * Returns the heap that the characters of {@code transactionalId} take in an open transaction.
   */
  public static int measureId(String transactionalId) {
    boolean isLatin1 = transactionalId.chars().allMatch(character -> character <= 0xFF);
    return transactionalId.length() * (isLatin1 ? 1 : 2);
  }

  public @Nullable OpenTransaction findOpenTransaction(long producerId) {
    return openByProducer.isEmpty() ? null : openByProducer.get(producerId);
  }

  /** Returns false if every transactional batch of the shard is committed. */
  public boolean isUsed() {
    return mayHaveHiddenBatches(0);
  }

  public boolean hasOpenTransactions() {
    return !openByProducer.isEmpty();
  }

  public @Nullable OpenTransaction findOldestOpenTransaction() {
    return openByFirstOffset.isEmpty() ? null : openByFirstOffset.firstEntry().getValue();
  }

  /** Returns whether the transaction that starts at {@code firstOffset} has a committed marker. */
  public boolean hasOutcome(long firstOffset, long commitOffset) {
    commitMarkers(commitOffset);
    return firstOffset < commitOffset
        && !openByFirstOffset.containsKey(firstOffset)
        && ending.getRanges().stream().noneMatch(range -> range.firstOffset() == firstOffset);
  }

  /** Returns whether {@code offset} may lie in the range of an open or aborted transaction. */
  public boolean mayBeUncommitted(long offset) {
    return isDiscarded
        || offset < listedStartOffset
        || openByFirstOffset.floorKey(offset) != null
        || aborted.getRanges().stream()
            .anyMatch(range -> range.firstOffset() <= offset && offset < range.lastOffset());
  }

  /** Returns false if the batch of {@code producerId} at {@code offset} is open or committed. */
  public boolean mayBeAborted(long producerId, long offset) {
    OpenTransaction open = findOpenTransaction(producerId);
    return (open == null || offset < open.firstOffset())
        && (offset < listedStartOffset || aborted.findRange(producerId, offset) != null);
  }

  /** Returns how many aborted transactions are listed. */
  public int getAbortedCount() {
    return aborted.getRangeCount();
  }

  /**
   * Notes that this empty table replaces one with open or aborted transactions, in a deleted stream
   * that a node with older metadata may still serve. It then knows the outcome of no batch.
   */
  public void markDiscarded() {
    isDiscarded = true;
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  /** Returns the open transactions, oldest first. */
  public List<OpenTransaction> listOpenTransactions() {
    return List.copyOf(openByFirstOffset.values());
  }

  public @Nullable LastMarker findLastMarker(long producerId) {
    return lastMarkersByProducer.get(producerId);
  }

  /** Returns the producer whose last marker is the oldest, or a negative id. */
  public long findOldestEndedProducer() {
    return lastMarkersByProducer.isEmpty()
        ? RecordBatch.NO_PRODUCER_ID
        : lastMarkersByProducer.firstEntry().getKey();
  }

  /** Returns whether the log has the marker of this transaction, or of a later one. */
  public boolean hasEnded(long producerId, long transactionNumber) {
    LastMarker last = findLastMarker(producerId);
    return last != null && last.transactionNumber() >= transactionNumber;
  }

  /** Notes that the markers below {@code commitOffset} are committed. */
  public void commitMarkers(long commitOffset) {
    ending.removeRangesBelow(commitOffset);
  }

  /**
   * Returns the first offset of the oldest transaction without a committed marker, or {@link
   * Long#MAX_VALUE}.
   */
  public long findUnstableOffset(long commitOffset) {
    commitMarkers(commitOffset);
    long offset = openByFirstOffset.isEmpty() ? Long.MAX_VALUE : openByFirstOffset.firstKey();
    if (ending.getRangeCount() > 0) {
      for (TransactionRange range : ending.getRanges()) {
        offset = Math.min(offset, range.firstOffset());
      }
    }
    return offset;
  }

  /** Returns null if the batch of {@code producerId} at {@code offset} has a committed marker. */
  BatchOutcome.@Nullable Undecided findUndecided(long producerId, long offset, long commitOffset) {
    commitMarkers(commitOffset);
    OpenTransaction open = findOpenTransaction(producerId);
    if (open != null && open.firstOffset() <= offset) {
      return new BatchOutcome.Undecided(open.firstOffset());
    }
    TransactionRange range = ending.findRange(producerId, offset);
    return range == null ? null : new BatchOutcome.Undecided(range.firstOffset());
  }

  /** Returns false if each transactional batch that ends after {@code offset} is committed. */
  boolean mayHaveHiddenBatches(long offset) {
    return isDiscarded
        || !openByProducer.isEmpty()
        || ending.getRangeCount() > 0
        || offset < Math.max(listedStartOffset, aborted.getEndOffset());
  }

  /** Returns the offset below which an aborted transaction may be unlisted. */
  long getListedStartOffset() {
    return listedStartOffset;
  }

  Object getCacheKey() {
    return cacheKey;
  }

  TransactionRanges getAbortedRanges() {
    return aborted;
  }

  List<LastMarker> listLastMarkers() {
    return List.copyOf(lastMarkersByProducer.values());
  }

  long getSizeBytes() {
    return (long) openByProducer.size() * OPEN_TRANSACTION_BYTES
        + transactionalIdBytes
        + (long) lastMarkersByProducer.size() * LAST_MARKER_BYTES
        + (long) aborted.getRangeCount() * ABORTED_RANGE_BYTES;
  }

  void openTransaction(OpenTransaction transaction) {
    OpenTransaction previous = findOpenTransaction(transaction.producerId());
    if (previous == null || previous.firstOffset() != transaction.firstOffset()) {
      abortUnendedTransaction(transaction.producerId(), transaction.firstOffset());
      openByProducer.put(transaction.producerId(), transaction);
      openByFirstOffset.put(transaction.firstOffset(), transaction);
      transactionalIdBytes += measureId(transaction.transactionalId());
    }
  }

  /** {@code range} starts at its marker if the transaction has no record here. */
  void endTransaction(TransactionRange range, boolean isCommit) {
    OpenTransaction open = findOpenTransaction(range.producerId());
    if (open != null && open.firstOffset() == range.firstOffset()) {
      removeOpenTransaction(open);
    } else {
      abortUnendedTransaction(range.producerId(), range.firstOffset());
    }
    if (range.firstOffset() < range.lastOffset()) {
      ending.addRange(range);
      if (!isCommit) {
        aborted.addRange(range);
      }
    }
  }

  void putLastMarker(LastMarker marker) {
    lastMarkersByProducer.putLast(marker.producerId(), marker);
  }

  void forgetProducer(long producerId) {
    lastMarkersByProducer.remove(producerId);
  }

  void raiseListedStartOffset(long offset) {
    listedStartOffset = Math.max(listedStartOffset, offset);
    aborted.removeRangesBelow(offset);
  }

  /** A transaction is still open at the producer's next one only if its marker was lost. */
  private void abortUnendedTransaction(long producerId, long nextFirstOffset) {
    OpenTransaction open = findOpenTransaction(producerId);
    if (open != null) {
      removeOpenTransaction(open);
      aborted.addRange(new TransactionRange(producerId, open.firstOffset(), nextFirstOffset - 1));
    }
  }

  private void removeOpenTransaction(OpenTransaction open) {
    openByProducer.remove(open.producerId());
    openByFirstOffset.remove(open.firstOffset());
    transactionalIdBytes -= measureId(open.transactionalId());
  }
}
