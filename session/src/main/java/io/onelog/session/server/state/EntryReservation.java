package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * Marks the inbox entry at {@code sequence} as one for a record that routing has yet to reach, and
 * that may never commit. It may outlast the entry and the session.
 *
 * @param leaderEpoch the epoch in which the record was appended to {@code source}
 * @param outcome null until the entry ends; it is reported only if the record commits
 */
@Since(V5)
public record EntryReservation(
    ShardId source,
    long offset,
    int leaderEpoch,
    long sessionId,
    long sequence,
    @Nullable OutboxEvent outcome) {}
