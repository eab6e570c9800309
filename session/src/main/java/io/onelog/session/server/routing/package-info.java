/**
 * Brings committed records from stream shards to the session shards that a node leads: long polls
 * that follow the logs, and reads for redelivery. Owned by the main loop of a storage node.
 */
@NullMarked
package io.onelog.session.server.routing;

import org.jspecify.annotations.NullMarked;
