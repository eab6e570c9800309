package io.onelog.stream.server.retained;

import io.onelog.stream.mapping.MqttMessage;

/** The record at {@code offset} of a shard, which was published with the RETAIN flag. */
public record RetainedMessage(long offset, long timestampMs, MqttMessage message) {}
