/** The state that a shard keeps for the growth of its stream, and hands to its children. */
@NullMarked
package io.onelog.stream.server.growth;

import org.jspecify.annotations.NullMarked;
