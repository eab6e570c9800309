/**
 * Log compaction that never rewrites an entry. The leader copies the records that must be kept into
 * new entries, as state that takes no offsets, and retention then deletes the old segments.
 * Everything runs on the node's main loop.
 */
@NullMarked
package io.onelog.stream.server.compaction;

import org.jspecify.annotations.NullMarked;
