/**
 * The leader role: appends, follower progress, commits, ISR changes, handover and retention. Its
 * state lasts for one epoch and belongs to the node's main loop.
 */
@NullMarked
package io.onelog.replication.leader;

import org.jspecify.annotations.NullMarked;
