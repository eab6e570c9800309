/**
 * A simulated cluster of complete storage nodes, and clients that speak the wire protocol to it.
 */
@NullMarked
package io.onelog.kafka.testing;

import org.jspecify.annotations.NullMarked;
