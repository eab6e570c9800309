/**
 * What all replicas of a loop share: its collaborators, its timeout clock and its metrics. Only
 * {@link io.onelog.replication.context.SharedReplicationState} and its parts are shared between
 * loops.
 */
@NullMarked
package io.onelog.replication.context;

import org.jspecify.annotations.NullMarked;
