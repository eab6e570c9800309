/** Benchmarks that need Kafka Streams, which the {@code bench} module does not include. */
package io.onelog.systemtests.benchmark;
