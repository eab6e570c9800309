package io.onelog.session;

import io.onelog.core.ShardId;
import java.util.List;

/**
 * The outcome of a successful connect.
 *
 * @param sessionPresent whether an existing session was resumed
 * @param sessionId the incarnation of the session: positive, and never reused in the cluster
 * @param connectionEpoch positive, and greater than that of the session's earlier connections
 * @param expirySeconds the expiry interval in force, which may be less than the one requested
 * @param usedShards the stream shards in which the session's QoS 2 state is open
 */
public record SessionInfo(
    boolean sessionPresent,
    long sessionId,
    long connectionEpoch,
    long expirySeconds,
    List<ShardId> usedShards) {}
