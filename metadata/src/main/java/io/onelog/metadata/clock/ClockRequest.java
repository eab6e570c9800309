package io.onelog.metadata.clock;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;

/**
 * Asks a time source for its clocks.
 *
 * @param bootId identifies the process whose monotonic clock gave {@code sentAtMillis}
 * @param timelineGeneration that of the sender, whom a source polls if its own is earlier
 */
@TypeId(Message.CLOCK_REQUEST_TYPE)
public record ClockRequest(long bootId, long sentAtMillis, long timelineGeneration)
    implements GatewayMessage {}
