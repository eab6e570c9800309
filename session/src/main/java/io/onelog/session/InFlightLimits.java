package io.onelog.session;

/**
 * The unfinished deliveries that a device accepts.
 *
 * @param receiveMaximum the most at QoS 1 and 2 together
 * @param qos2Maximum the most at QoS 2. While they are open, Mosquitto also discards QoS 1
 *     messages.
 */
public record InFlightLimits(int receiveMaximum, int qos2Maximum) {}
