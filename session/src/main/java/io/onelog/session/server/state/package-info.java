/**
 * The replicated state of a session shard and the operations that change it. Applying an operation
 * reads no clock and no metadata, so every replica reaches the same state. Owned by the replica's
 * shard loop.
 */
@NullMarked
package io.onelog.session.server.state;

import org.jspecify.annotations.NullMarked;
