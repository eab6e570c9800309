/**
 * A session shard leader's connections: its channels to gateways, session ownership, credentials,
 * wills and expiry.
 */
@NullMarked
package io.onelog.session.server.shard.connection;

import org.jspecify.annotations.NullMarked;
