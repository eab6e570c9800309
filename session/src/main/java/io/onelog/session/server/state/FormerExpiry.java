package io.onelog.session.server.state;

/**
 * A default expiry that was raised while a connection may have had the inbox entries below {@code
 * endSequence}. That connection may have dropped them by {@code seconds} and gone on, without a
 * commit.
 */
public record FormerExpiry(int streamId, long seconds, long endSequence) {}
