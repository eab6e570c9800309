package io.onelog.stream.server.compaction;

/**
 * A pass that compacts the records from {@code startOffset} up to {@code endOffset}.
 *
 * @param startIndex the log's last index when the pass started, which no other pass with chunks has
 */
public record PassIdentity(long startIndex, long startOffset, long endOffset) {}
