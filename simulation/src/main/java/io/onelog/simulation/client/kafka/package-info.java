/**
 * Producers and consumers that follow the Kafka protocol as the Java client does. Each runs in its
 * own simulated process.
 */
@NullMarked
package io.onelog.simulation.client.kafka;

import org.jspecify.annotations.NullMarked;
