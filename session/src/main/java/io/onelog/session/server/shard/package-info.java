/** The state machine of a session shard, and its leader, which assembles the subpackages. */
@NullMarked
package io.onelog.session.server.shard;

import org.jspecify.annotations.NullMarked;
