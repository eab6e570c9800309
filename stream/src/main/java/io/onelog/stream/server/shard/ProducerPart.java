package io.onelog.stream.server.shard;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.mapping.MessageFingerprint;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.nio.ByteBuffer;

/** The part of a shard's state that deduplicates the batches of Kafka producers. */
final class ProducerPart implements StatePart {
  static final byte PRODUCER_BATCH = 6;
  static final byte PRODUCER_EXPIRED = 7;
  static final byte PRODUCER_ADOPTED = 30;
  static final byte PRODUCER_TIMESTAMPED_BATCH = 31;
  static final byte EXPIRED_PRODUCER_RANGE = 32;
  static final byte PINNED_BATCH = 33;
  static final byte PRODUCER_HASHED_BATCH = 34;
  static final byte PRODUCER_ARCHIVED = 35;
  static final byte PRODUCER_ARCHIVE_HEADS = 36;
  static final byte EXPIRED_PRODUCER_BOUNDS = 37;
  static final byte FIRST_SEQUENCE = 38;

  private final ChangeDispatcher changes;
  private final ProducerTable table = new ProducerTable();

  ProducerPart(ChangeDispatcher changes) {
    this.changes = changes;
  }

  ProducerTable getTable() {
    return table;
  }

  void addProducerBatch(ProducerTable.Batch batch, WireWriter log) {
    changes.logAndApply(writeProducerBatch(batch, changes.clearScratch()), log);
  }

  void pinBatch(ProducerTable.Batch batch, WireWriter log) {
    changes.logAndApply(writePinnedBatch(batch, changes.clearScratch()), log);
  }

  void setFirstSequence(long producerId, int sequence, WireWriter log) {
    changes.logAndApply(writeFirstSequence(producerId, sequence, changes.clearScratch()), log);
  }

  /** Version 0.1.0 logged no timestamps, so {@code nowMillis} bounds those of its producers. */
  void boundUnknownTimestamps(long producerId, long nowMillis, WireWriter log) {
    if (table.getMaxTimestamp(producerId) == ProducerTable.UNKNOWN_TIMESTAMP) {
      ExpiredProducers.Range range =
          new ExpiredProducers.Range(
              producerId, producerId, nowMillis, ExpiredProducers.UNKNOWN_SEQUENCE);
      changes.logAndApply(writeExpiredProducers(range, changes.clearScratch()), log);
    }
  }

  /** {@code log} must be empty, so that a lookup need not decode other changes. */
  void archiveProducer(ProducerArchive.Node node, WireWriter log) {
    changes.logAndApply(writeArchiveNode(node, changes.clearScratch()), log);
  }

  void expireProducer(long producerId, WireWriter log) {
    changes.logAndApply(
        StateChanges.startChange(PRODUCER_EXPIRED, producerId, changes.clearScratch()), log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {
      PRODUCER_BATCH,
      PRODUCER_EXPIRED,
      PRODUCER_ADOPTED,
      PRODUCER_TIMESTAMPED_BATCH,
      EXPIRED_PRODUCER_RANGE,
      PINNED_BATCH,
      PRODUCER_HASHED_BATCH,
      PRODUCER_ARCHIVED,
      PRODUCER_ARCHIVE_HEADS,
      EXPIRED_PRODUCER_BOUNDS,
      FIRST_SEQUENCE
    };
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case PRODUCER_BATCH, PRODUCER_TIMESTAMPED_BATCH, PRODUCER_HASHED_BATCH ->
          table.addBatch(readBatch(type, id, input));
      case PINNED_BATCH -> table.getPinnedBatches().addBatch(readBatch(type, id, input));
      case EXPIRED_PRODUCER_RANGE, EXPIRED_PRODUCER_BOUNDS ->
          table.getExpiredProducers().addRange(readExpiredProducers(type, id, input));
      case PRODUCER_ARCHIVED -> table.getArchive().addNode(ProducerArchive.Node.CODEC.read(input));
      case PRODUCER_ARCHIVE_HEADS -> table.getArchive().readSnapshot(input);
      case PRODUCER_ADOPTED -> table.setFirstSequence(id, ProducerTable.UNKNOWN_FIRST_SEQUENCE);
      case FIRST_SEQUENCE -> table.setFirstSequence(id, input.readInt());
      case PRODUCER_EXPIRED -> table.expireProducer(id);
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return true;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    if (table.getMaxExpiredProducerId() >= 0) {
      StateChanges.startChange(PRODUCER_EXPIRED, table.getMaxExpiredProducerId(), log);
    }
    table.getArchive().writeSnapshot(log);
    table.getExpiredProducers().listRanges().forEach(range -> writeExpiredProducers(range, log));
    snapshot.addItems(table.listBatches(), batch -> writeProducerBatch(batch, log));
    snapshot.addItems(
        table.getPinnedBatches().listBatches(), batch -> writePinnedBatch(batch, log));
    snapshot.addItems(
        table.listFirstSequences(),
        first -> writeFirstSequence(first.producerId(), first.sequence(), log));
  }

  @Override
  public long getSizeBytes() {
    return table.getSizeBytes();
  }

  private static WireWriter writeProducerBatch(ProducerTable.Batch batch, WireWriter log) {
    return writeBatch(PRODUCER_HASHED_BATCH, batch, log);
  }

  private static WireWriter writeFirstSequence(long producerId, int sequence, WireWriter log) {
    StateChanges.startChange(FIRST_SEQUENCE, producerId, log).writeInt(sequence);
    return log;
  }

  private static WireWriter writePinnedBatch(ProducerTable.Batch batch, WireWriter log) {
    return writeBatch(PINNED_BATCH, batch, log);
  }

  private static ProducerTable.Batch readBatch(byte type, long producerId, WireReader input) {
    return new ProducerTable.Batch(
        producerId,
        (int) input.readUnsignedVarint(),
        (int) input.readUnsignedVarint(),
        (int) input.readUnsignedVarint(),
        input.readUnsignedVarint(),
        input.readUnsignedVarint() - 1,
        input.readUnsignedVarint(),
        type == PRODUCER_BATCH ? ProducerTable.UNKNOWN_TIMESTAMP : input.readLong(),
        type == PRODUCER_BATCH || type == PRODUCER_TIMESTAMPED_BATCH
            ? MessageFingerprint.UNKNOWN
            : input.readLong());
  }

  private static WireWriter writeBatch(byte type, ProducerTable.Batch batch, WireWriter log) {
    return StateChanges.startChange(type, batch.producerId(), log)
        .writeUnsignedVarint(batch.epoch())
        .writeUnsignedVarint(batch.baseSequence())
        .writeUnsignedVarint(batch.recordCount())
        .writeUnsignedVarint(batch.baseOffset())
        .writeUnsignedVarint(batch.appendTimeMillis() + 1)
        .writeUnsignedVarint(batch.loggedTimeMs())
        .writeLong(batch.maxTimestamp())
        .writeLong(batch.fingerprint());
  }

  private static WireWriter writeArchiveNode(ProducerArchive.Node node, WireWriter log) {
    ProducerArchive.Node.CODEC.write(StateChanges.startChange(PRODUCER_ARCHIVED, 0, log), node);
    return log;
  }

  private static WireWriter writeExpiredProducers(ExpiredProducers.Range range, WireWriter log) {
    return StateChanges.startChange(EXPIRED_PRODUCER_BOUNDS, range.firstId(), log)
        .writeUnsignedVarint(range.lastId())
        .writeLong(range.maxTimestamp())
        .writeLong(range.maxSequence());
  }

  private static ExpiredProducers.Range readExpiredProducers(
      byte type, long firstId, WireReader input) {
    return new ExpiredProducers.Range(
        firstId,
        input.readUnsignedVarint(),
        input.readLong(),
        type == EXPIRED_PRODUCER_BOUNDS ? input.readLong() : ExpiredProducers.UNKNOWN_SEQUENCE);
  }

  /** Decodes the first of an entry's {@code changes}. */
  static ProducerArchive.Node readArchiveNode(ByteBuffer changes) {
    WireReader input = StateChanges.openChanges(changes);
    byte type = input.readByte();
    if (type != PRODUCER_ARCHIVED) {
      throw new DecodeException("shard state change type=" + type + " is not an archive node");
    }
    input.readUnsignedVarint();
    return ProducerArchive.Node.CODEC.read(input);
  }
}
