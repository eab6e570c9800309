package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;

/** A connection's wait for the record of its inbox entry at {@link #sequence}. */
final class SourceWait {
  final ShardId source;
  final long sequence;
  final long startNanos;

  /** Whether the record is known to belong to an open transaction. */
  boolean isUndecided;

  SourceWait(ShardId source, long sequence, long startNanos) {
    this.source = source;
    this.sequence = sequence;
    this.startNanos = startNanos;
  }
}
