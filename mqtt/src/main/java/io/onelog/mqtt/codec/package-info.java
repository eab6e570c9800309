/**
 * The server side of the MQTT 3.1, 3.1.1 and 5 wire format. Decoders check every rule that needs no
 * connection state and throw {@link io.onelog.mqtt.codec.ProtocolViolationException} otherwise.
 * PUBLISH packets and acknowledgments are decoded and encoded without allocation. Each decoder and
 * encoder reuses its own scratch state, so it belongs to one event loop.
 */
@NullMarked
package io.onelog.mqtt.codec;

import org.jspecify.annotations.NullMarked;
