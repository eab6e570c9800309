/**
 * Stock Kafka clients: the consumer groups, the command dispatcher and the producers of the stream
 * workload. Each client has its own thread.
 */
@NullMarked
package io.onelog.bench.kafka;

import org.jspecify.annotations.NullMarked;
