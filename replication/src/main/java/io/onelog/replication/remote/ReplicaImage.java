package io.onelog.replication.remote;

import io.onelog.storage.EpochStart;
import io.onelog.storage.Snapshot;
import java.util.List;

/**
 * What a new replica needs besides the uploaded ranges: a snapshot, and the committed entries from
 * {@code firstIndex} up to the snapshot's.
 *
 * @param endOffset the end offset of the snapshot's entry
 * @param remoteStartOffset the {@link RemoteIndex#startOffset} in the snapshot
 */
public record ReplicaImage(
    Snapshot snapshot,
    long endOffset,
    long remoteStartOffset,
    long firstIndex,
    List<EpochStart> epochHistory) {}
