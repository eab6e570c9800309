package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * What a Produce request says about the transaction of its batches.
 *
 * @param addsShard see {@link TransactionCheck#addsShard}
 */
@Since(V3)
public record TransactionalWrite(String transactionalId, boolean addsShard) {
  /** Returns an upper bound of the id's size, which may exceed that of a batch. */
  public static int measureIdBytes(@Nullable TransactionalWrite write) {
    return write == null ? 0 : Character.BYTES * write.transactionalId().length();
  }
}
