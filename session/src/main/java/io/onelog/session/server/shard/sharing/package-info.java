/** Shared subscriptions: groups lease records to members, whose sessions may be in other shards. */
@NullMarked
package io.onelog.session.server.shard.sharing;

import org.jspecify.annotations.NullMarked;
