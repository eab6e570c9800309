/**
 * Simulated MQTT devices. Each device belongs to one Netty event loop; the worker's control thread
 * reaches it only through that loop.
 */
@NullMarked
package io.onelog.bench.device;

import org.jspecify.annotations.NullMarked;
