/**
 * Replicates each shard's log and drives its state machine. This package holds the contracts that
 * the modules above use; {@code node.ReplicationService} implements them. Every method and callback
 * runs on the node's main loop.
 */
@NullMarked
package io.onelog.replication;

import org.jspecify.annotations.NullMarked;
