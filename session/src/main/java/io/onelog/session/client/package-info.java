/**
 * The gateway side of sessions: it keeps what a new session shard leader needs to continue each
 * connection, and replays it after a failover. Owned by the event loop of one gateway.
 */
@NullMarked
package io.onelog.session.client;

import org.jspecify.annotations.NullMarked;
