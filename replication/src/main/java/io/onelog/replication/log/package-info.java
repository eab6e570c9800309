/**
 * The part of a replica that is the same in every role: its log, commit point, state machine,
 * snapshots, reads and repairs. It belongs to the node's main loop.
 */
@NullMarked
package io.onelog.replication.log;

import org.jspecify.annotations.NullMarked;
