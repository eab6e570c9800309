package io.onelog.storage;

import io.onelog.core.ShardId;

/** The entries of {@code shardId} that a scrubber has yet to verify. It is stored as it is. */
public record ScrubPosition(ShardId shardId, long nextIndex, long lastIndex) {}
