/**
 * Reads, builds and validates Kafka v2 record batches, the stored form of every message. The
 * classes are reusable flyweights, each owned by one thread.
 */
@NullMarked
package io.onelog.stream.record;

import org.jspecify.annotations.NullMarked;
