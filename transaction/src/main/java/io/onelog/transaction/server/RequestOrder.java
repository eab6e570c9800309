package io.onelog.transaction.server;

import io.onelog.core.time.ClusterClock;
import io.onelog.stream.protocol.TransitTime;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Recognizes a request that its client may have given up: one that is late, or that another request
 * of its transactional id has overtaken. A client that is told of another coordinator gives up at
 * once. Confined to a shard loop.
 */
final class RequestOrder {
  private static final int MAX_ID_COUNT = 16_384;

  private final ClusterClock clock;

  /**
   * By the hash of each id, the elapsed time of its last change, oldest first. It is kept until any
   * request from before it is late. A collision costs one more attempt.
   */
  private final SequencedMap<Integer, Long> arrivalTimesMs = new LinkedHashMap<>();

  /** The time of the newest removed entry, which applies to every id without an entry. */
  private long removedTimeMs = Long.MIN_VALUE;

  RequestOrder(ClusterClock clock) {
    this.clock = clock;
  }

  /** Returns false if the sender must repeat {@code request}, provided its client still waits. */
  boolean admitRequest(CoordinatorRequest request) {
    CoordinatorOperation operation = request.operation();
    boolean requiresOrder =
        operation instanceof CoordinatorOperation.InitProducer
            || operation instanceof CoordinatorOperation.AddParticipants
            || operation instanceof CoordinatorOperation.StageOffsets;
    int idHash = operation.transactionalId().hashCode();
    long sendTimeMs = request.sendTimeMs();
    if (TransitTime.isLate(sendTimeMs, CoordinatorRequest.MAX_TRANSIT_MS, clock)
        || (requiresOrder
            && sendTimeMs != TransitTime.UNCHECKED
            && sendTimeMs < arrivalTimesMs.getOrDefault(idHash, removedTimeMs))) {
      return false;
    }
    if (requiresOrder || operation instanceof CoordinatorOperation.EndTransaction) {
      while (!arrivalTimesMs.isEmpty()
          && (arrivalTimesMs.size() >= MAX_ID_COUNT
              || TransitTime.isLate(
                  arrivalTimesMs.firstEntry().getValue(),
                  CoordinatorRequest.MAX_TRANSIT_MS,
                  clock))) {
        removedTimeMs = arrivalTimesMs.pollFirstEntry().getValue();
      }
      arrivalTimesMs.putLast(idHash, clock.getEarliestElapsedMillis());
    }
    return true;
  }
}
