/**
 * Protocols that lie between a socket and MQTT. Each adapter is the handler of the connection below
 * it and the connection of the handler above it, so adapters stack. The handler above is created at
 * once, which puts a handshake under the gateway's connection limit and connect timeout. Everything
 * here runs on the gateway's loop.
 */
@NullMarked
package io.onelog.mqtt.adapter;

import org.jspecify.annotations.NullMarked;
