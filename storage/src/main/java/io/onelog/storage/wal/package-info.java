/**
 * The write-ahead log that all shards share: a circular file, and a ring buffer that mirrors it and
 * doubles as the tail cache. All shard loops append to it, each through its own client. It knows
 * nothing about what its records mean.
 */
@NullMarked
package io.onelog.storage.wal;

import org.jspecify.annotations.NullMarked;
