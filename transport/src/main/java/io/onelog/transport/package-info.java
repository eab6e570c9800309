/**
 * Typed messages between the event loops of a cluster. Each {@link io.onelog.transport.Messenger}
 * belongs to one loop.
 */
@NullMarked
package io.onelog.transport;

import org.jspecify.annotations.NullMarked;
