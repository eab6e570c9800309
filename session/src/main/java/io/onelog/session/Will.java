package io.onelog.session;

import io.onelog.stream.mapping.MqttMessage;

/**
 * A message that is published when its connection ends abnormally.
 *
 * @param delaySeconds how long publication waits for the session to be resumed, which cancels it
 */
public record Will(MqttMessage message, long delaySeconds) {}
