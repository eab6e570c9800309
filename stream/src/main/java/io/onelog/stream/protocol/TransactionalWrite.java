package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * What a Produce request says about the transaction of its batches.
 *
 * @param addsShard see {@link TransactionCheck#addsShard}
 * @param silence what has preceded the request on its connection, unless an epoch fences it
 */
@Since(V3)
public record TransactionalWrite(
    String transactionalId, boolean addsShard, @Since(V6) @Nullable Silence silence) {
  /** A connection has carried nothing between these cluster times. */
  @Since(V6)
  public record Silence(long startTimeMs, long endTimeMs) {
    /** Exceeds the differences between the clocks of nodes, and is below any client's timeout. */
    private static final long MARGIN_MS = 500;

    /** Returns whether {@code timeMs} lies within this silence, and not at its start. */
    public boolean containsTime(long timeMs) {
      return timeMs >= startTimeMs + MARGIN_MS && timeMs < endTimeMs;
    }
  }

  public TransactionalWrite(String transactionalId, boolean addsShard) {
    this(transactionalId, addsShard, null);
  }

  /** Returns an upper bound of the id's size, which may exceed that of a batch. */
  public static int measureIdBytes(@Nullable TransactionalWrite write) {
    return write == null ? 0 : Character.BYTES * write.transactionalId().length();
  }
}
