package io.onelog.replication.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.storage.EpochStart;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A part of the leader's snapshot, for a follower whose log cannot be continued.
 *
 * @param snapshotIndex the last entry that the snapshot covers; 0 for the initial state
 * @param position where {@code bytes} start among the snapshot's {@code totalBytes}
 */
@TypeId(202)
public record SnapshotChunk(
    ShardId shardId,
    int epoch,
    long round,
    LogOrigin origin,
    long snapshotIndex,
    int totalBytes,
    int position,
    ByteBuffer bytes)
    implements Message {

  /** Where the leader's log begins, and so where the follower's begins again. */
  public record LogOrigin(long firstIndex, long startOffset, List<EpochStart> epochHistory) {}
}
