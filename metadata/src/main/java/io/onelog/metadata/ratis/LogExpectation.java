package io.onelog.metadata.ratis;

/**
 * What a voter id is known to have stored. A server that recovers less must not vote with that id.
 *
 * @param isFormatted whether its storage has existed, and so may have held a vote
 * @param appliedIndex an index that is committed
 * @param flushIndex an index that it may have acknowledged; at least {@code appliedIndex}
 */
record LogExpectation(boolean isFormatted, long appliedIndex, long flushIndex) {}
