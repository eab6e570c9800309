package io.onelog.metadata.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.Map;

/**
 * The longest delays that a node has measured since its previous report, those that have not ended
 * included. It goes to every voter, so that a new leader already has the history.
 *
 * @param roundTripNanos by the id of each probed peer, without the distance between the two sites
 */
@Since(ClusterVersion.V3)
@TypeId(1551)
public record LatencyReport(long loopNanos, long syncNanos, Map<Integer, Long> roundTripNanos)
    implements Message {}
