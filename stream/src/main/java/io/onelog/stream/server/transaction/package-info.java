/** The transactions of a stream shard: their replicated state, and reads that respect them. */
@NullMarked
package io.onelog.stream.server.transaction;

import org.jspecify.annotations.NullMarked;
