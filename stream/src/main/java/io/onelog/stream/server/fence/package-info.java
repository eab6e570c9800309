/** The parts of a stream shard's state that order MQTT connections and hold QoS 2 packet ids. */
@NullMarked
package io.onelog.stream.server.fence;

import org.jspecify.annotations.NullMarked;
