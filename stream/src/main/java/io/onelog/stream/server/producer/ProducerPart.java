package io.onelog.stream.server.producer;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;

/**
 * The part of a shard's state that deduplicates the batches of Kafka producers.
 *
 * <pre>
 *  7 FORGOTTEN       producerId
 * 60 BATCH           producerId, epoch, baseSequence, recordCount, baseOffset, appendTimeMillis + 1,
 *                    loggedTimeMs, int64 fingerprint
 * 61 PINNED_BATCH    as BATCH
 * 62 SHRUNK          producerId (it becomes idle)
 * 63 IDLE_PRODUCER   producerId, epoch, nextSequence, endOffset, loggedTimeMs
 * 64 LOGGED_TIME     loggedTimeMs
 * 65 FIRST_SEQUENCE  producerId, int32 sequence
 * </pre>
 */
public final class ProducerPart implements StatePart {
  private static final byte FORGOTTEN = 7;
  private static final byte BATCH = 60;
  private static final byte PINNED_BATCH = 61;
  private static final byte SHRUNK = 62;
  private static final byte IDLE_PRODUCER = 63;
  private static final byte LOGGED_TIME = 64;
  private static final byte FIRST_SEQUENCE = 65;

  private final ChangeDispatcher changes;
  private final ProducerTable table = new ProducerTable();

  public ProducerPart(ChangeDispatcher changes) {
    this.changes = changes;
  }

  public ProducerTable getTable() {
    return table;
  }

  public void addProducerBatch(ProducerTable.Batch batch, WireWriter log) {
    changes.logAndApply(writeBatch(BATCH, batch, changes.clearScratch()), log);
  }

  public void pinBatch(ProducerTable.Batch batch, WireWriter log) {
    changes.logAndApply(writeBatch(PINNED_BATCH, batch, changes.clearScratch()), log);
  }

  public void setFirstSequence(long producerId, int sequence, WireWriter log) {
    changes.logAndApply(changes.startChange(FIRST_SEQUENCE, producerId).writeInt(sequence), log);
  }

  /** Replaces the batches of an active producer by its last sequence. */
  public void shrinkProducer(long producerId, WireWriter log) {
    changes.logAndApply(changes.startChange(SHRUNK, producerId), log);
  }

  /**
   * Makes the shard refuse the producer's batches below {@code epoch}, which has no batch before
   * {@code offset}.
   */
  @Since(V3)
  public void raiseEpoch(
      long producerId,
      int epoch,
      long offset,
      long loggedTimeMs,
      VersionGate gate,
      WireWriter log) {
    gate.requireActive(V3, "a marker");
    if (epoch <= table.getEpoch(producerId)) {
      return;
    }
    changes.logAndApply(
        writeRow(
            new IdleProducers.Row(producerId, epoch, 0, offset, loggedTimeMs),
            changes.clearScratch()),
        log);
    if (table.getFirstSequence(producerId) != 0) {
      setFirstSequence(producerId, 0, log);
    }
  }

  public void forgetProducer(long producerId, WireWriter log) {
    changes.logAndApply(changes.startChange(FORGOTTEN, producerId), log);
  }

  public void advanceLoggedTime(long loggedTimeMs, WireWriter log) {
    changes.logAndApply(changes.startChange(LOGGED_TIME, loggedTimeMs), log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {
      FORGOTTEN, FIRST_SEQUENCE, BATCH, PINNED_BATCH, SHRUNK, IDLE_PRODUCER, LOGGED_TIME
    };
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case FORGOTTEN -> table.forgetProducer(id);
      case FIRST_SEQUENCE -> table.setFirstSequence(id, input.readInt());
      case BATCH -> table.addBatch(readBatch(id, input));
      case PINNED_BATCH -> table.getPinnedBatches().addBatch(readBatch(id, input));
      case SHRUNK -> table.shrinkProducer(id);
      case IDLE_PRODUCER -> table.putIdleProducer(readRow(id, input));
      case LOGGED_TIME -> table.advanceLoggedTime(id);
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return true;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    if (table.getMaxForgottenProducerId() >= 0) {
      StateChanges.startChange(FORGOTTEN, table.getMaxForgottenProducerId(), log);
    }
    if (table.getLoggedTimeMs() > 0) {
      StateChanges.startChange(LOGGED_TIME, table.getLoggedTimeMs(), log);
    }
    snapshot.addItems(
        table.getIdleProducers().listPages(), page -> page.forEachRow(row -> writeRow(row, log)));
    snapshot.addItems(table.listBatches(), batch -> writeBatch(BATCH, batch, log));
    snapshot.addItems(
        table.getPinnedBatches().listBatches(), batch -> writeBatch(PINNED_BATCH, batch, log));
    snapshot.addItems(
        table.listFirstSequences(),
        first ->
            StateChanges.startChange(FIRST_SEQUENCE, first.producerId(), log)
                .writeInt(first.sequence()));
  }

  @Override
  public long getSizeBytes() {
    return table.getSizeBytes();
  }

  private static WireWriter writeBatch(byte type, ProducerTable.Batch batch, WireWriter log) {
    return StateChanges.startChange(type, batch.producerId(), log)
        .writeUnsignedVarint(batch.epoch())
        .writeUnsignedVarint(batch.baseSequence())
        .writeUnsignedVarint(batch.recordCount())
        .writeUnsignedVarint(batch.baseOffset())
        .writeUnsignedVarint(batch.appendTimeMillis() + 1)
        .writeUnsignedVarint(batch.loggedTimeMs())
        .writeLong(batch.fingerprint());
  }

  private static ProducerTable.Batch readBatch(long producerId, WireReader input) {
    return new ProducerTable.Batch(
        producerId,
        (int) input.readUnsignedVarint(),
        (int) input.readUnsignedVarint(),
        (int) input.readUnsignedVarint(),
        input.readUnsignedVarint(),
        input.readUnsignedVarint() - 1,
        input.readUnsignedVarint(),
        input.readLong());
  }

  private static WireWriter writeRow(IdleProducers.Row row, WireWriter log) {
    return StateChanges.startChange(IDLE_PRODUCER, row.producerId(), log)
        .writeUnsignedVarint(row.epoch())
        .writeUnsignedVarint(row.nextSequence())
        .writeUnsignedVarint(row.endOffset())
        .writeUnsignedVarint(row.loggedTimeMs());
  }

  private static IdleProducers.Row readRow(long producerId, WireReader input) {
    return new IdleProducers.Row(
        producerId,
        (int) input.readUnsignedVarint(),
        (int) input.readUnsignedVarint(),
        input.readUnsignedVarint(),
        input.readUnsignedVarint());
  }
}
