package io.onelog.metadata.clock;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;

/**
 * A node's clocks when it handled {@code request}.
 *
 * @param savedMillis the agreed time that its disk held at boot, or 0
 * @param isContinuous whether its wall clock shows {@code savedMillis} plus the monotonic time
 *     since then, so that the host has neither rebooted nor stepped its clock
 * @param hasSeenAgreement whether the process has agreed itself, and not only copied a peer's time
 */
@TypeId(Message.CLOCK_RESPONSE_TYPE)
public record ClockResponse(
    ClockRequest request,
    long hostMillis,
    long clusterMillis,
    ClockState state,
    long savedMillis,
    boolean isContinuous,
    boolean hasSeenAgreement,
    ElapsedReport elapsed)
    implements GatewayMessage {}
