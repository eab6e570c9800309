/**
 * What all replicas of a node share: its collaborators, its timeout clock and its metrics. It
 * belongs to the node's main loop.
 */
@NullMarked
package io.onelog.replication.context;

import org.jspecify.annotations.NullMarked;
