package io.onelog.session.server.state;

import io.onelog.core.ShardId;

/**
 * A reference to a record that a session has yet to acknowledge.
 *
 * @param received whether the PUBREC of a QoS 2 delivery has arrived, after which the record is no
 *     longer needed
 */
public record InboxEntry(ShardId source, long offset, DeliveryOptions options, boolean received) {}
