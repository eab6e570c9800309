package io.onelog.transaction.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;

/** One incarnation of a transactional producer. */
@Since(V3)
public record ProducerEpoch(long producerId, int epoch) {
  public static final ProducerEpoch NONE = new ProducerEpoch(-1, -1);

  /** Only a marker has this epoch, which fences the last one that a client can get. */
  private static final int FINAL_EPOCH = Short.MAX_VALUE;

  /** Returns whether the next incarnation needs another producer id. */
  public boolean isExhausted() {
    return epoch >= FINAL_EPOCH - 1;
  }

  public boolean isFinal() {
    return epoch == FINAL_EPOCH;
  }

  /** Returns the epoch of a marker that fences this one. */
  public ProducerEpoch raiseEpoch() {
    return new ProducerEpoch(producerId, Math.min(epoch + 1, FINAL_EPOCH));
  }

  /** Returns the epoch of a marker that fences every incarnation with this producer id. */
  public ProducerEpoch toFinalEpoch() {
    return new ProducerEpoch(producerId, FINAL_EPOCH);
  }

  /** Returns the next incarnation that a client may get. */
  public ProducerEpoch createSuccessor(long spareProducerId) {
    return isExhausted() ? new ProducerEpoch(spareProducerId, 0) : raiseEpoch();
  }
}
