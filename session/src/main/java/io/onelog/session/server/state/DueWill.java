package io.onelog.session.server.state;

import io.onelog.stream.mapping.MqttMessage;

/** A will that must be published, whatever happens to its session. */
public record DueWill(long sessionId, long connectionEpoch, String clientId, MqttMessage message) {}
