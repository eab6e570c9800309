/** Decides when the loops of a node start a commit round, and when they sync. */
@NullMarked
package io.onelog.replication.round;

import org.jspecify.annotations.NullMarked;
