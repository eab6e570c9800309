/**
 * The log store: it turns each change into a write-ahead log record, moves entries to segments at
 * checkpoints, serves reads and recovers after a crash. A log belongs to its shard loop; the
 * classes that all loops share say that they are thread-safe.
 */
@NullMarked
package io.onelog.storage.log;

import org.jspecify.annotations.NullMarked;
