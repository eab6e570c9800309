/**
 * The part of a stream shard's state that deduplicates the batches of idempotent Kafka producers.
 */
@NullMarked
package io.onelog.stream.server.producer;

import org.jspecify.annotations.NullMarked;
