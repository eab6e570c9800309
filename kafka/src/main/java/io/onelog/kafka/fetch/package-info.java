/**
 * The read path: Fetch, ListOffsets and OffsetForLeaderEpoch. Replicas are read on their shard
 * loops, which never wait for a disk.
 */
@NullMarked
package io.onelog.kafka.fetch;

import org.jspecify.annotations.NullMarked;
