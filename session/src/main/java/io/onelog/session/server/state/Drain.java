package io.onelog.session.server.state;

/**
 * A connection whose last publishes may still be on their way to stream shards. It can outlast its
 * session.
 */
public record Drain(
    String clientId, long sessionId, long connectionEpoch, long gatewayId, long connectionId) {}
