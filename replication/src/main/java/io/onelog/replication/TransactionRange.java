package io.onelog.replication;

/**
 * The offsets between which the transactional batches of {@code producerId} belong to one
 * transaction.
 *
 * @param lastOffset that of the transaction's marker
 */
public record TransactionRange(long producerId, long firstOffset, long lastOffset) {}
