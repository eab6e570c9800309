/** Assembles the session module on each shard loop of a storage node. */
@NullMarked
package io.onelog.session.server;

import org.jspecify.annotations.NullMarked;
