/** Finds the records that a session shard still needs, and releases those that have expired. */
@NullMarked
package io.onelog.session.server.shard.retention;

import org.jspecify.annotations.NullMarked;
