/**
 * The durable logs of a node's shards: the contracts, and the one entry encoding that the disk and
 * the replication protocol share. Everything here belongs to the loop that owns the shard.
 */
@NullMarked
package io.onelog.storage;

import org.jspecify.annotations.NullMarked;
