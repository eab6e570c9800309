package io.onelog.stream.server.producer;

import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the next sequence of a producer whose state was forgotten, or was deleted with a stream of
 * the same name, or who has left a gap in its sequences.
 *
 * <p>Its first batch to arrive may have overtaken one that was refused. But after a retriable error
 * a client resends from its oldest open batch, so the lowest sequence that arrives twice is the
 * next one.
 */
public final class FirstSequenceGate {
  private static final int MAX_PRODUCER_COUNT = 1_024;

  /** The batch that fills a gap may be refused several times before it reaches the shard. */
  private static final int LASTING_GAP_ATTEMPT_COUNT = 5;

  private static final long LASTING_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A producer's lowest refused sequence. */
  private record Candidate(
      int epoch,
      int sequence,
      long firstAttemptNanos,
      int attemptCount,
      boolean hasRefusedSuccessor) {}

  private final LinkedHashMap<Long, Candidate> candidatesByProducer = new LinkedHashMap<>();

  /**
   * Throws a retriable {@link InvalidBatchException} unless {@code batch} may be its producer's
   * first.
   *
   * @param isResent whether it is a forwarding node's repetition, which does not show what the
   *     producer has open
   */
  public void checkFirstBatch(RecordBatch batch, boolean isResent, long nowNanos) {
    Candidate received = recordAttempt(batch, nowNanos);
    if (received.sequence() != 0 && (received.attemptCount() == 1 || isResent)) {
      throw new InvalidBatchException(
          ProduceError.NOT_ENOUGH_REPLICAS,
          "producerId=" + batch.getProducerId() + " is unknown; resend from its oldest open batch");
    }
  }

  /**
   * Records that {@code batch} is out of sequence, and returns whether the gap is lasting: its
   * producer keeps resending it, and no earlier batch.
   */
  public boolean recordGap(RecordBatch batch, long nowNanos) {
    Candidate received = recordAttempt(batch, nowNanos);
    return received.attemptCount() >= LASTING_GAP_ATTEMPT_COUNT
        && nowNanos - received.firstAttemptNanos() >= LASTING_GAP_NANOS;
  }

  /**
   * Throws a retriable {@link InvalidBatchException} for the first batch that follows a refused one
   * with a used sequence. If that was late, so is this one, and nobody sends it again.
   */
  public void checkSuccessor(RecordBatch batch) {
    Candidate refused = candidatesByProducer.get(batch.getProducerId());
    if (refused != null
        && !refused.hasRefusedSuccessor()
        && refused.epoch() == batch.getProducerEpoch()
        && refused.sequence() < batch.getBaseSequence()) {
      candidatesByProducer.put(
          batch.getProducerId(),
          new Candidate(
              refused.epoch(),
              refused.sequence(),
              refused.firstAttemptNanos(),
              refused.attemptCount(),
              true));
      throw new InvalidBatchException(
          ProduceError.NOT_ENOUGH_REPLICAS,
          "baseSequence=" + batch.getBaseSequence() + " follows a refused batch; resend it");
    }
  }

  public void removeProducer(long producerId) {
    candidatesByProducer.remove(producerId);
  }

  /** Counts the attempts of each producer's lowest sequence. Any other one has a count of 1. */
  private Candidate recordAttempt(RecordBatch batch, long nowNanos) {
    Candidate received =
        new Candidate(batch.getProducerEpoch(), batch.getBaseSequence(), nowNanos, 1, false);
    Candidate lowest = candidatesByProducer.get(batch.getProducerId());
    if (lowest != null && received.epoch() <= lowest.epoch()) {
      if (received.epoch() < lowest.epoch() || received.sequence() > lowest.sequence()) {
        return received;
      }
      if (received.sequence() == lowest.sequence()) {
        received =
            new Candidate(
                lowest.epoch(),
                lowest.sequence(),
                lowest.firstAttemptNanos(),
                lowest.attemptCount() + 1,
                lowest.hasRefusedSuccessor());
      }
    }
    candidatesByProducer.putLast(batch.getProducerId(), received);
    if (candidatesByProducer.size() > MAX_PRODUCER_COUNT) {
      candidatesByProducer.pollFirstEntry();
    }
    return received;
  }
}
