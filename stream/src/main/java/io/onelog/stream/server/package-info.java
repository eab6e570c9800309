/**
 * The storage node's side of streams: a state machine for each shard, and the service that creates
 * them. A gateway uses nothing in or below this package.
 */
@NullMarked
package io.onelog.stream.server;

import org.jspecify.annotations.NullMarked;
