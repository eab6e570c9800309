/** What all parts of a session shard's leader use: its log, clock, memory and access checks. */
@NullMarked
package io.onelog.session.server.shard;

import org.jspecify.annotations.NullMarked;
