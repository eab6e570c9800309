/**
 * The bridged stack that Onelog is compared with: HiveMQ Community Edition in front of Kafka.
 * {@code scripts/peer} starts its processes. Interceptors run on HiveMQ's extension threads, their
 * completions on the Kafka producer's thread, and the command forwarder on the main thread.
 */
@NullMarked
package io.onelog.peers;

import org.jspecify.annotations.NullMarked;
