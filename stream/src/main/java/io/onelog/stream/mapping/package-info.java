/**
 * Maps MQTT messages to Kafka records and back: topics to streams, shards and keys, and properties
 * to headers. Records are immutable; the other classes are each owned by one thread.
 */
@NullMarked
package io.onelog.stream.mapping;

import org.jspecify.annotations.NullMarked;
