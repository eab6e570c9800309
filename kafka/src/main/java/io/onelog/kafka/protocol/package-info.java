/**
 * Framing, request ordering and the adapter to the kafka-clients message classes. Each connection
 * belongs to one I/O loop.
 */
@NullMarked
package io.onelog.kafka.protocol;

import org.jspecify.annotations.NullMarked;
