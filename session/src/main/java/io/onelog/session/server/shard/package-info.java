/**
 * The state machine of a session shard, and what its leader does: connections, subscriptions,
 * delivery, wills and expiry. Owned by the main loop of a storage node.
 */
@NullMarked
package io.onelog.session.server.shard;

import org.jspecify.annotations.NullMarked;
