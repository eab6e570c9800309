/**
 * The retained MQTT messages of a stream shard. They are part of its replicated state, so they
 * outlive retention. Everything here runs on the node's main loop.
 */
@NullMarked
package io.onelog.stream.server.retained;

import org.jspecify.annotations.NullMarked;
