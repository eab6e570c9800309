package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;

/**
 * What a Produce request says about the transaction of its batches.
 *
 * @param addsShard see {@link TransactionCheck#addsShard}
 */
@Since(V3)
public record TransactionalWrite(String transactionalId, boolean addsShard) {}
