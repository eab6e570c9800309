/**
 * The log store: it turns each change into a write-ahead log record, moves entries to segments at
 * checkpoints, serves reads and recovers after a crash. It belongs to the main loop.
 */
@NullMarked
package io.onelog.storage.log;

import org.jspecify.annotations.NullMarked;
