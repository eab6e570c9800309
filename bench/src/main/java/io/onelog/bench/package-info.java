/**
 * The load generator and its audit. It speaks only MQTT and the Kafka protocol, so it can drive any
 * broker. {@link io.onelog.bench.Benchmark} is the programmatic entry point and blocks the calling
 * thread; {@link io.onelog.bench.BenchCommand} is the command line.
 */
@NullMarked
package io.onelog.bench;

import org.jspecify.annotations.NullMarked;
