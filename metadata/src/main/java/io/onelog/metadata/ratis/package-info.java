/**
 * {@link io.onelog.metadata.consensus.ConsensusLog} on Apache Ratis. It is the only part of the
 * module with threads and direct file access, and nothing else refers to it, so a node that is no
 * voter loads no Ratis class. Ratis's RPCs travel over the node's messenger, with type ids 150 to
 * 159.
 */
@NullMarked
package io.onelog.metadata.ratis;

import org.jspecify.annotations.NullMarked;
