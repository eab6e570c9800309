package io.onelog.stream.mapping;

/** An MQTT 5 user property. Names may repeat, and their order is kept. */
public record UserProperty(String name, String value) {}
