/**
 * Brings committed records from stream shards to the session shards that a shard loop leads: long
 * polls that follow the logs, and reads for redelivery. Owned by that loop, unless a class is
 * marked as thread-safe.
 */
@NullMarked
package io.onelog.session.server.routing;

import org.jspecify.annotations.NullMarked;
