/**
 * Connects a node's replicas to the metadata, the log store and the network, and switches their
 * roles. It belongs to the node's main loop.
 */
@NullMarked
package io.onelog.replication.node;

import org.jspecify.annotations.NullMarked;
