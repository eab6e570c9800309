/**
 * The framework of a stream shard's replicated state: the format of its changes, and the parts that
 * own them.
 */
@NullMarked
package io.onelog.stream.server.state;

import org.jspecify.annotations.NullMarked;
