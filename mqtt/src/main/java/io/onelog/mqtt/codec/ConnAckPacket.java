package io.onelog.mqtt.codec;

import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A CONNACK that accepts the connection. MQTT 3.1.1 carries only {@code sessionPresent}.
 *
 * @param keepAliveSeconds present if it replaces the client's value
 * @param sessionExpirySeconds present if it replaces the client's value
 */
public record ConnAckPacket(
    boolean sessionPresent,
    int receiveMaximum,
    int maxPacketBytes,
    int topicAliasMaximum,
    @Nullable String assignedClientId,
    OptionalInt keepAliveSeconds,
    OptionalLong sessionExpirySeconds) {}
