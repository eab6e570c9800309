package io.onelog.mqtt.codec;

import java.util.List;

/** A decoded UNSUBSCRIBE, with at least one filter and only valid ones. */
public record UnsubscribePacket(int packetId, List<String> filters) {}
