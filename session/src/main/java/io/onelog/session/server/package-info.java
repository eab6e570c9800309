/** Assembles the session module on a storage node. Owned by the node's main loop. */
@NullMarked
package io.onelog.session.server;

import org.jspecify.annotations.NullMarked;
