package io.onelog.stream.server.transaction;

/**
 * A transaction that has records in a shard, and no marker yet.
 *
 * @param number see {@link io.onelog.stream.protocol.TransactionMarker#transactionNumber}
 * @param firstOffset always the base offset of an entry, so no entry straddles the last stable
 *     offset
 * @param startTimeMillis the cluster time of its first append
 * @param transactionalId empty if an accepted loss has removed the first batch
 */
public record OpenTransaction(
    long producerId,
    int producerEpoch,
    long number,
    long firstOffset,
    long startTimeMillis,
    String transactionalId) {}
