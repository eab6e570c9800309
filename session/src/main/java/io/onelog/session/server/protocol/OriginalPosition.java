package io.onelog.session.server.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;

/** The record of a retained message that another shard of its stream has inherited in a split. */
@Since(ClusterVersion.V4)
public record OriginalPosition(int shardIndex, long offset) {}
