package io.onelog.metadata;

/**
 * A consumer group's position in one shard.
 *
 * @param offset the next offset to read
 * @param leaderEpoch as sent by the client; -1 if unknown
 */
public record CommittedOffset(long offset, int leaderEpoch, String metadata) {}
