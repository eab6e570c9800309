package io.onelog.session.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;

/**
 * An inbox entry that a connection has passed without an acknowledgment. Its gateway replays it
 * until it is committed, because a new leader takes every other passed entry for acknowledged.
 *
 * @param reasonCode the client's, if the result is {@link DeliveryResult#REJECTED}; otherwise 0
 */
@Since(V3)
public record DeliveryFailure(long sequence, DeliveryResult result, int reasonCode) {}
