/**
 * The part of a stream shard's state that deduplicates the writes of gateways and session shards.
 */
@NullMarked
package io.onelog.stream.server.writer;

import org.jspecify.annotations.NullMarked;
