/**
 * The messages between storage nodes: reads of stream shards, retention queries and share leases.
 */
@NullMarked
package io.onelog.session.server.protocol;

import org.jspecify.annotations.NullMarked;
