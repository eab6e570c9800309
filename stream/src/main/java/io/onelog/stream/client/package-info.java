/**
 * Writes to stream shards on any node, exactly once and in order across leader changes. A client
 * belongs to the event loop that it was created on.
 */
@NullMarked
package io.onelog.stream.client;

import org.jspecify.annotations.NullMarked;
