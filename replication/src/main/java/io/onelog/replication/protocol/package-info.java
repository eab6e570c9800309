/**
 * The messages between replicas. A frame carries many shards, so the number of messages follows the
 * number of node pairs. A message's type id names its format version. The values are immutable, but
 * their buffers are borrowed.
 */
@NullMarked
package io.onelog.replication.protocol;

import org.jspecify.annotations.NullMarked;
