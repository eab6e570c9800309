package io.onelog.session.state;

import java.util.Map;

/**
 * The time at which a subscription was logged, which is between its SUBSCRIBE and its SUBACK.
 *
 * @param nanosByClockId a lower bound of that time on the monotonic clock of each process that had
 *     a replica of the session shard, so that it stays usable after a failover
 */
public record StartTime(long clusterMillis, Map<Long, Long> nanosByClockId) {}
