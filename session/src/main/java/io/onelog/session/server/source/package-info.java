/**
 * The stream shard's side of routing: it answers polls and reads with the committed records whose
 * keys are asked for, and asks session shards before retention deletes records. Owned by the main
 * loop of a storage node.
 */
@NullMarked
package io.onelog.session.server.source;

import org.jspecify.annotations.NullMarked;
