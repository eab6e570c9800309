package io.onelog.stream.server.retained;

/**
 * The record at {@code offset} replaces or deletes {@code previous}, which {@code clientKey}
 * published.
 */
public record ReplacedMessage(long offset, RetainedTable.Stored previous, long clientKey) {}
