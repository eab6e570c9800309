/**
 * Segment files and their sparse indexes. A shard's loop owns the bookkeeping; the writer, the
 * reader and the index loader run on I/O executors and work on copies of it.
 */
@NullMarked
package io.onelog.storage.segment;

import org.jspecify.annotations.NullMarked;
