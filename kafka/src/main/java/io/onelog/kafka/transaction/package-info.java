/** Kafka's transaction APIs. Every node serves them, by asking the coordinator shards. */
@NullMarked
package io.onelog.kafka.transaction;

import org.jspecify.annotations.NullMarked;
