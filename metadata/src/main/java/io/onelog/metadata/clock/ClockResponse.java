package io.onelog.metadata.clock;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * A node's clocks when it handled {@code request}.
 *
 * @param savedMillis the agreed time that its disk held at boot, or 0
 */
@TypeId(181)
public record ClockResponse(
    ClockRequest request, long hostMillis, long clusterMillis, ClockState state, long savedMillis)
    implements Message {}
