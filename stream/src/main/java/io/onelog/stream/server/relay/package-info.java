/** Forwards the writes of many gateways to the shards' leaders, and the results back. */
@NullMarked
package io.onelog.stream.server.relay;

import org.jspecify.annotations.NullMarked;
