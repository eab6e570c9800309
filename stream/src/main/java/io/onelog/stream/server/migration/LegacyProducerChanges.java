package io.onelog.stream.server.migration;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.producer.ProducerPart;
import io.onelog.stream.server.producer.ProducerTable;
import io.onelog.stream.server.state.ChangeHandler;
import io.onelog.stream.server.state.StateChanges;
import java.util.List;

/**
 * Converts the changes to Kafka producers that only earlier releases wrote. The producers that
 * those had expired stay forgotten.
 *
 * <pre>
 *  6 BATCH              producerId, epoch, baseSequence, recordCount, baseOffset,
 *                       appendTimeMillis + 1, loggedTimeMs
 * 30 ADOPTED            producerId (a FIRST_SEQUENCE of -1)
 * 31 TIMESTAMPED_BATCH  as BATCH, then int64 maxTimestamp
 * 32 EXPIRED_RANGE      firstId, lastId, int64 maxTimestamp
 * 33 PINNED_BATCH       as HASHED_BATCH
 * 34 HASHED_BATCH       as TIMESTAMPED_BATCH, then int64 fingerprint
 * 35 ARCHIVED           0, then an ArchiveNode
 * 36 ARCHIVE_HEADS      0, then 256 int64 entry indexes
 * 37 EXPIRED_BOUNDS     as EXPIRED_RANGE, then int64 maxSequence
 * 38 FIRST_SEQUENCE     producerId, int32 sequence (-1 if unknown)
 * </pre>
 */
public record LegacyProducerChanges(ProducerPart producers) implements ChangeHandler {
  private static final byte BATCH = 6;
  private static final byte ADOPTED = 30;
  private static final byte TIMESTAMPED_BATCH = 31;
  private static final byte EXPIRED_RANGE = 32;
  private static final byte PINNED_BATCH = 33;
  private static final byte HASHED_BATCH = 34;
  private static final byte ARCHIVED = 35;
  private static final byte ARCHIVE_HEADS = 36;
  private static final byte EXPIRED_BOUNDS = 37;
  private static final byte FIRST_SEQUENCE = 38;
  private static final int ARCHIVE_HEAD_COUNT = 256;
  private static final long UNKNOWN_FINGERPRINT = 0;
  private static final RecordCodec<ArchiveNode> ARCHIVE_NODE_CODEC =
      RecordCodec.of(ArchiveNode.class);

  record ArchiveNode(
      long producerId,
      long entryIndex,
      long previousIndex,
      int firstSequence,
      List<ArchivedBatch> batches) {}

  record ArchivedBatch(
      long producerId,
      int epoch,
      int baseSequence,
      int recordCount,
      long baseOffset,
      long appendTimeMillis,
      long loggedTimeMs,
      long maxTimestamp,
      long fingerprint) {}

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {
      BATCH,
      ADOPTED,
      TIMESTAMPED_BATCH,
      EXPIRED_RANGE,
      PINNED_BATCH,
      HASHED_BATCH,
      ARCHIVED,
      ARCHIVE_HEADS,
      EXPIRED_BOUNDS,
      FIRST_SEQUENCE
    };
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    WireWriter discardedLog = new WireWriter(0);
    switch (type) {
      case BATCH, TIMESTAMPED_BATCH, HASHED_BATCH -> {
        ProducerTable.Batch batch = readBatch(type, id, input);
        producers.addProducerBatch(batch, discardedLog);
        if (batch.fingerprint() == UNKNOWN_FINGERPRINT) {
          // The retry of an idle producer is compared with the records in the log.
          producers.shrinkProducer(id, discardedLog);
        }
      }
      case PINNED_BATCH -> producers.pinBatch(readBatch(type, id, input), discardedLog);
      // A producer was adopted at its oldest open batch, so it retries no lower sequence.
      case ADOPTED -> producers.setFirstSequence(id, 0, discardedLog);
      case FIRST_SEQUENCE ->
          producers.setFirstSequence(id, Math.max(0, input.readInt()), discardedLog);
      case EXPIRED_RANGE, EXPIRED_BOUNDS -> {
        input.readUnsignedVarint();
        input.skip(type == EXPIRED_RANGE ? Long.BYTES : 2 * Long.BYTES);
      }
      case ARCHIVED -> ARCHIVE_NODE_CODEC.read(input);
      case ARCHIVE_HEADS -> input.skip(ARCHIVE_HEAD_COUNT * Long.BYTES);
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return true;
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
        readFingerprint(type, input));
  }

  private static long readFingerprint(byte type, WireReader input) {
    input.skip(type == BATCH ? 0 : Long.BYTES);
    return type == BATCH || type == TIMESTAMPED_BATCH ? UNKNOWN_FINGERPRINT : input.readLong();
  }
}
