/**
 * Framing, request ordering and the adapter to the kafka-clients message classes. Everything runs
 * on the node's main loop.
 */
@NullMarked
package io.onelog.kafka.protocol;

import org.jspecify.annotations.NullMarked;
