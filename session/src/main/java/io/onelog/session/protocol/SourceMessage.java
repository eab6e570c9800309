package io.onelog.session.protocol;

import io.onelog.stream.mapping.MqttMessage;

/** A committed record of a stream shard, in its MQTT view. */
public record SourceMessage(long offset, long timestampMs, MqttMessage message) {}
