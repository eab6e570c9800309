/** The binary encoding of node-to-node messages, state changes and snapshots. */
@NullMarked
package io.onelog.core.codec;

import org.jspecify.annotations.NullMarked;
