/**
 * Devices that follow MQTT 3.1.1 and 5, with a codec that shares no code with the gateway. Each
 * runs in its own simulated process.
 */
@NullMarked
package io.onelog.simulation.client.mqtt;

import org.jspecify.annotations.NullMarked;
