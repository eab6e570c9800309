package io.onelog.session.protocol;

import java.util.List;

/**
 * Every requested record of a stream shard from {@code fromOffset} up to, but not including, {@code
 * nextOffset}, in log order.
 */
public record Chunk(
    int shardIndex, long fromOffset, long nextOffset, List<SourceMessage> messages) {}
