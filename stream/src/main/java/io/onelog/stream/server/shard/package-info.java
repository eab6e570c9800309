/**
 * The replicated state machine of a stream's shard: it turns requests into log entries and holds
 * the state that deduplicates them. Everything here runs on the node's main loop.
 */
@NullMarked
package io.onelog.stream.server.shard;

import org.jspecify.annotations.NullMarked;
