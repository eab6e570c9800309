package io.onelog.stream.server.transaction;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.TransactionRange;
import io.onelog.stream.protocol.TransactionMarker;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.util.List;
import java.util.function.Supplier;

/**
 * The part of a shard's state that holds its {@link TransactionTable}. It is empty before cluster
 * version 3. Each change is complete in itself, so an accepted loss of one entry leaves the meaning
 * of the others intact.
 *
 * <pre>
 * 100 OPEN          producerId, epoch, number, firstOffset, startTimeMillis, string transactionalId
 * 101 COMMITTED     producerId, firstOffset, markerOffset
 * 102 ABORTED       as COMMITTED
 * 103 LAST_MARKER   producerId, number, int32 coordinatorEpoch
 * 104 FORGOTTEN     producerId
 * 105 LISTED_START  offset
 * 106 ABORTED_RANGE as COMMITTED (only in snapshots)
 * </pre>
 */
@Since(V3)
public final class TransactionPart implements StatePart {
  @Since(V3)
  private static final byte OPEN = 100;

  @Since(V3)
  private static final byte COMMITTED = 101;

  @Since(V3)
  private static final byte ABORTED = 102;

  @Since(V3)
  private static final byte LAST_MARKER = 103;

  @Since(V3)
  private static final byte FORGOTTEN = 104;

  @Since(V3)
  private static final byte LISTED_START = 105;

  @Since(V3)
  private static final byte ABORTED_RANGE = 106;

  private final ChangeDispatcher changes;
  private final TransactionTable table = new TransactionTable();

  public TransactionPart(ChangeDispatcher changes) {
    this.changes = changes;
  }

  public TransactionTable getTable() {
    return table;
  }

  /**
   * Accompanies each batch of {@code transaction}. Only the first one logs the transactional id.
   */
  public void addBatch(OpenTransaction transaction, WireWriter log) {
    boolean isOpen = table.findOpenTransaction(transaction.producerId()) != null;
    changes.logAndApply(
        writeOpen(transaction, isOpen ? "" : transaction.transactionalId(), changes.clearScratch()),
        log);
  }

  /** Accompanies {@code marker}, which has {@code markerOffset}. */
  public void addMarker(TransactionMarker marker, long markerOffset, WireWriter log) {
    long producerId = marker.producerId();
    OpenTransaction open = table.findOpenTransaction(producerId);
    TransactionRange range =
        new TransactionRange(
            producerId, open == null ? markerOffset : open.firstOffset(), markerOffset);
    changes.logAndApply(
        writeRange(marker.isCommit() ? COMMITTED : ABORTED, range, changes.clearScratch()), log);
    changes.logAndApply(
        writeLastMarker(
            new TransactionTable.LastMarker(
                producerId, marker.transactionNumber(), marker.coordinatorEpoch()),
            changes.clearScratch()),
        log);
  }

  /** Stops listing the oldest aborted transactions, until {@code maxCount} remain. */
  public void limitAbortedRanges(int maxCount, WireWriter log) {
    int excessCount = table.getAbortedCount() - maxCount;
    if (excessCount > 0) {
      raiseListedStartOffset(table.getAbortedRanges().computeEndOffset(excessCount), log);
    }
  }

  /** Makes readers take the outcome of each transaction below {@code offset} from its marker. */
  public void raiseListedStartOffset(long offset, WireWriter log) {
    changes.logAndApply(changes.startChange(LISTED_START, offset), log);
  }

  /** Opens {@code log} only if the producer has had a marker. */
  public void forgetProducer(long producerId, Supplier<WireWriter> log) {
    if (table.findLastMarker(producerId) != null) {
      changes.logAndApply(changes.startChange(FORGOTTEN, producerId), log.get());
    }
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {
      OPEN, COMMITTED, ABORTED, LAST_MARKER, FORGOTTEN, LISTED_START, ABORTED_RANGE
    };
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case OPEN -> table.openTransaction(readOpen(id, input));
      case COMMITTED, ABORTED -> table.endTransaction(readRange(id, input), type == COMMITTED);
      case LAST_MARKER ->
          table.putLastMarker(
              new TransactionTable.LastMarker(id, input.readUnsignedVarint(), input.readInt()));
      case FORGOTTEN -> table.forgetProducer(id);
      case LISTED_START -> table.raiseListedStartOffset(id);
      case ABORTED_RANGE -> table.getAbortedRanges().addRange(readRange(id, input));
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return true;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    if (table.getListedStartOffset() > 0) {
      StateChanges.startChange(LISTED_START, table.getListedStartOffset(), log);
    }
    snapshot.addItems(
        List.copyOf(table.getAbortedRanges().getRanges()),
        range -> writeRange(ABORTED_RANGE, range, log));
    snapshot.addItems(table.listLastMarkers(), marker -> writeLastMarker(marker, log));
    snapshot.addItems(
        table.listOpenTransactions(), open -> writeOpen(open, open.transactionalId(), log));
  }

  @Override
  public long getSizeBytes() {
    return table.getSizeBytes();
  }

  private static WireWriter writeOpen(
      OpenTransaction open, String transactionalId, WireWriter log) {
    return StateChanges.startChange(OPEN, open.producerId(), log)
        .writeUnsignedVarint(open.producerEpoch())
        .writeUnsignedVarint(open.number())
        .writeUnsignedVarint(open.firstOffset())
        .writeUnsignedVarint(open.startTimeMillis())
        .writeString(transactionalId);
  }

  private static OpenTransaction readOpen(long producerId, WireReader input) {
    return new OpenTransaction(
        producerId,
        (int) input.readUnsignedVarint(),
        input.readUnsignedVarint(),
        input.readUnsignedVarint(),
        input.readUnsignedVarint(),
        input.readString());
  }

  private static WireWriter writeRange(byte type, TransactionRange range, WireWriter log) {
    return StateChanges.startChange(type, range.producerId(), log)
        .writeUnsignedVarint(range.firstOffset())
        .writeUnsignedVarint(range.lastOffset());
  }

  private static TransactionRange readRange(long producerId, WireReader input) {
    return new TransactionRange(producerId, input.readUnsignedVarint(), input.readUnsignedVarint());
  }

  private static WireWriter writeLastMarker(TransactionTable.LastMarker marker, WireWriter log) {
    return StateChanges.startChange(LAST_MARKER, marker.producerId(), log)
        .writeUnsignedVarint(marker.transactionNumber())
        .writeInt(marker.coordinatorEpoch());
  }
}
