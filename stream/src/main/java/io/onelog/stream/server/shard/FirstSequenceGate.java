package io.onelog.stream.server.shard;

import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import java.util.LinkedHashMap;

/**
 * Finds the next sequence of a producer whose state has expired, or was deleted with a stream of
 * the same name.
 *
 * <p>Its first batch to arrive may have overtaken one that was refused. But after a retriable error
 * a client resends from its oldest open batch, so the lowest sequence that arrives twice is the
 * next one.
 */
final class FirstSequenceGate {
  private static final int MAX_PRODUCER_COUNT = 1_024;

  private record Candidate(int epoch, int sequence) {}

  private final LinkedHashMap<Long, Candidate> candidatesByProducer = new LinkedHashMap<>();

  /**
   * Throws a retriable {@link InvalidBatchException} unless {@code batch} may be its producer's
   * first.
   */
  void checkFirstBatch(RecordBatch batch) {
    Candidate received = new Candidate(batch.getProducerEpoch(), batch.getBaseSequence());
    Candidate lowest = candidatesByProducer.get(batch.getProducerId());
    if (lowest == null
        || received.epoch() > lowest.epoch()
        || (received.epoch() == lowest.epoch() && received.sequence() < lowest.sequence())) {
      candidatesByProducer.put(batch.getProducerId(), received);
      if (candidatesByProducer.size() > MAX_PRODUCER_COUNT) {
        candidatesByProducer.pollFirstEntry();
      }
    }
    if (received.sequence() != 0 && !received.equals(lowest)) {
      throw new InvalidBatchException(
          ProduceError.NOT_ENOUGH_REPLICAS,
          "producerId=" + batch.getProducerId() + " is unknown; resend from its oldest open batch");
    }
  }

  void removeProducer(long producerId) {
    candidatesByProducer.remove(producerId);
  }
}
