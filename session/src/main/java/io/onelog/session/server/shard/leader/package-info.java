/** The state machine of a session shard, and its leader, which assembles the sibling packages. */
@NullMarked
package io.onelog.session.server.shard.leader;

import org.jspecify.annotations.NullMarked;
