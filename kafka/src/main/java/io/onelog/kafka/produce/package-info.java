/**
 * The write path: producer ids and Produce. I/O loops validate batches, and shard loops append
 * them.
 */
@NullMarked
package io.onelog.kafka.produce;

import org.jspecify.annotations.NullMarked;
