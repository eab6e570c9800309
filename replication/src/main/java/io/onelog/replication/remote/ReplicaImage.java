package io.onelog.replication.remote;

import io.onelog.storage.EpochStart;
import io.onelog.storage.Snapshot;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a new replica needs besides the uploaded ranges: a snapshot, and the committed entries from
 * {@code firstIndex} up to the snapshot's.
 *
 * @param endOffset the end offset of the snapshot's entry
 * @param logStartOffset as in the snapshot, like {@code remoteIndex}
 * @param isCompacted whether records below the log start can be read
 * @param placeholders if not empty, they replace the entries from {@code firstIndex}, and cover the
 *     offsets of the records that the stream's settings keep out of the store
 */
public record ReplicaImage(
    Snapshot snapshot,
    long endOffset,
    long logStartOffset,
    RemoteIndex remoteIndex,
    boolean isCompacted,
    long firstIndex,
    ByteBuffer placeholders,
    List<EpochStart> epochHistory) {
  /** Returns the least position of a reader, if entry {@code firstIndex} has {@code baseOffset}. */
  public long findFirstReadableOffset(long baseOffset) {
    return isCompacted ? 0 : Math.max(logStartOffset, remoteIndex.findFirstOffset(baseOffset));
  }
}
