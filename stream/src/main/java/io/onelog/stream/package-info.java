/**
 * Streams: the record format, its MQTT mapping, and the write path from a gateway or a Kafka
 * producer into a shard's log. {@link io.onelog.stream.StreamService} runs on the node's main loop.
 */
@NullMarked
package io.onelog.stream;

import org.jspecify.annotations.NullMarked;
