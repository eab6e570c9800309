/**
 * A session shard leader's path from a subscription to a delivery: cursors, filter queues, inboxes
 * and flow control.
 */
@NullMarked
package io.onelog.session.server.shard.delivery;

import org.jspecify.annotations.NullMarked;
