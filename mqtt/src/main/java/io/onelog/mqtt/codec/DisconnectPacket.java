package io.onelog.mqtt.codec;

/**
 * A decoded DISCONNECT.
 *
 * @param publishWill false only for a normal disconnection
 * @param sessionExpirySeconds the new interval, or {@code SessionHandle.KEEP_EXPIRY}
 */
public record DisconnectPacket(boolean publishWill, long sessionExpirySeconds) {}
