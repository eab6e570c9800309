package io.onelog.mqtt.codec;

import io.onelog.session.Will;
import org.jspecify.annotations.Nullable;

/**
 * A decoded CONNECT. For MQTT 3.1.1 the MQTT 5 fields have their equivalent values.
 *
 * @param clientId may be empty
 * @param maxPacketBytes the largest packet that the client accepts
 * @param topicAliasMaximum the highest topic alias that the client accepts
 * @param authenticationMethod the method of enhanced authentication that the client asks for
 */
public record ConnectPacket(
    String clientId,
    boolean cleanStart,
    int keepAliveSeconds,
    long sessionExpirySeconds,
    int receiveMaximum,
    int maxPacketBytes,
    int topicAliasMaximum,
    @Nullable Will will,
    @Nullable String authenticationMethod,
    @Nullable String userName,
    byte @Nullable [] password) {}
