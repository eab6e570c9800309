/**
 * The read path: Fetch, ListOffsets and OffsetForLeaderEpoch. Everything runs on the node's main
 * loop, which never waits for a disk.
 */
@NullMarked
package io.onelog.kafka.fetch;

import org.jspecify.annotations.NullMarked;
