/**
 * The stream shard's side of routing: it answers polls and reads with the committed records whose
 * keys are asked for, and asks session shards before retention deletes records. Owned by a shard
 * loop, except for the {@code UnreadRecordGuard}, which the main loop owns.
 */
@NullMarked
package io.onelog.session.server.source;

import org.jspecify.annotations.NullMarked;
