package io.onelog.stream.server.producer;

import io.onelog.stream.record.RecordBatch;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches of a former leader that are no longer among their producer's last five. A client that
 * still awaits that leader's response sends later batches to the next one, and retries afterwards.
 */
public final class PinnedBatches {
  private static final int BATCH_BYTES = 160;

  /** The longest default delivery timeout of a client. Replicas must agree on it. */
  private static final long RETENTION_MS = 300_000;

  /** Bounds the work of one state change. */
  private static final int MAX_EXPIRIES_PER_CALL = 64;

  private record Key(long producerId, int epoch, int baseSequence, int recordCount) {}

  private final LinkedHashMap<Key, ProducerTable.Batch> batchesByKey = new LinkedHashMap<>();

  /** Returns whether a client may still retry {@code batch} at {@code loggedTimeMs}. */
  public static boolean mayBeRetried(ProducerTable.Batch batch, long loggedTimeMs) {
    return loggedTimeMs - batch.loggedTimeMs() < RETENTION_MS;
  }

  void addBatch(ProducerTable.Batch batch) {
    batchesByKey.put(
        new Key(batch.producerId(), batch.epoch(), batch.baseSequence(), batch.recordCount()),
        batch);
  }

  ProducerTable.@Nullable Batch findDuplicate(RecordBatch batch) {
    return batchesByKey.isEmpty()
        ? null
        : batchesByKey.get(
            new Key(
                batch.getProducerId(),
                batch.getProducerEpoch(),
                batch.getBaseSequence(),
                batch.getRecordCount()));
  }

  long getSizeBytes() {
    return (long) batchesByKey.size() * BATCH_BYTES;
  }

  /** Removes batches that no client retries any more, in the order of their addition. */
  void expireBatches(long loggedTimeMs) {
    for (int count = 0;
        count < MAX_EXPIRIES_PER_CALL
            && !batchesByKey.isEmpty()
            && !mayBeRetried(batchesByKey.firstEntry().getValue(), loggedTimeMs);
        count++) {
      batchesByKey.pollFirstEntry();
    }
  }

  List<ProducerTable.Batch> listBatches() {
    return List.copyOf(batchesByKey.values());
  }
}
